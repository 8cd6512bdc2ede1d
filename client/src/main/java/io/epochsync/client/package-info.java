/** The Java client. Applications start at {@link SyncClient}. */
package io.epochsync.client;
