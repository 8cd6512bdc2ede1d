/**
 * The requests and results of access changes, which directories, messages and the audit log share.
 */
package io.epochsync.core.access;
