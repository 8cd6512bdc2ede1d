/** The client's patient copies and queued writes, over a replaceable {@link Storage}. */
package io.epochsync.client.store;
