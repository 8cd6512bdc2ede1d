/** The record of who changed access, purged data or decided a held write. */
package io.epochsync.core.audit;
