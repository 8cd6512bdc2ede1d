/** Loads and reloads certificates, and generates them for tests. */
package io.epochsync.server.tls;
