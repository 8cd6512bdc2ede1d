/**
 * Checks that an administrator is not suspended and a reviewer is in scope, before data is sent.
 */
package io.epochsync.cluster.data.authorization;
