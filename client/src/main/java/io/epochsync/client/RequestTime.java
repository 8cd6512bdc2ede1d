package io.epochsync.client;

/**
 * When a pull was sent. The server sent each of its pages later.
 *
 * @param offlineMillis the time of the {@link OfflineClock}
 * @param wallMillis the time of the device's wall clock
 */
record RequestTime(long offlineMillis, long wallMillis) {}
