/** The events of the change export, and the log in which a partition retains them. */
package io.epochsync.core.export;
