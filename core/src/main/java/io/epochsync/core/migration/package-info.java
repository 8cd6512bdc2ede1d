/**
 * Replays the commands that releases 0.1.0 and 0.2.0 logged without the leader's decision. Every
 * replica decides them by the rules of their release, so this code must not change.
 */
package io.epochsync.core.migration;
