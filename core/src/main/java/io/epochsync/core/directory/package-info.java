/**
 * The patient and user directories, which carry out access changes and purges. Start at {@link
 * Directory}.
 */
package io.epochsync.core.directory;
