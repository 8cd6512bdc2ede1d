/** Verifies bearer tokens and derives their permissions. */
package io.epochsync.server.auth;
