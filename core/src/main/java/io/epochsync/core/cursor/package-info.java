/** Cursors, and the planning of the page that follows one. Start at {@link PagePlanner}. */
package io.epochsync.core.cursor;
