/** Parses request bodies and encodes JSON responses. */
package io.epochsync.server.json;
