package io.epochsync.core.patient;

import io.epochsync.protocol.ByteReader;

/**
 * The live records of a patient at {@code version}, as its image row has them.
 *
 * @param section has the encoding of the records in a {@code STATE} frame
 */
public record StoredRecords(long version, ByteReader section) {}
