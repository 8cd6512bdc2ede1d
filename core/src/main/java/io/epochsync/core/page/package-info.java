/** The planning of the page that follows a cursor. Start at {@link PagePlanner}. */
package io.epochsync.core.page;
