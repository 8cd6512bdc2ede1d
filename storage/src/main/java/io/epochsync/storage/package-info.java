/** Keeps the partitions' stores in RocksDB. Start at {@link RocksStoreProvider}. */
package io.epochsync.storage;
