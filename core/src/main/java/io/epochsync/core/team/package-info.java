/** A team's members, feed, access log and devices. Start at {@link Team}. */
package io.epochsync.core.team;
