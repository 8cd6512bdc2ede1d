/** The storage driver and the zstd decoder of the Java client on Android. */
package io.epochsync.android;
