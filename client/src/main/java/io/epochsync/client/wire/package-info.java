/** Encodes the client's requests and decodes their responses. */
package io.epochsync.client.wire;
