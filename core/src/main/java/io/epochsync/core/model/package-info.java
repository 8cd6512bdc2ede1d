/** The values, hashes and codec that all packages of this module share. */
package io.epochsync.core.model;
