/** The wire types, limits and binary encodings that the server and the Java client share. */
package io.epochsync.protocol;
