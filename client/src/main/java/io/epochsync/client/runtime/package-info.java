/** The client's scheduler and HTTP transport, which tests replace. */
package io.epochsync.client.runtime;
