package io.epochsync.core.access;

/**
 * An operation as it waits in a directory.
 *
 * @param id a random number that makes a repeated submission harmless
 */
public record AccessRequest(long id, String actor, AccessOperation operation) {}
