/** Cursors, and the timeline that tells whether a cursor belongs to the current history. */
package io.epochsync.core.cursor;
