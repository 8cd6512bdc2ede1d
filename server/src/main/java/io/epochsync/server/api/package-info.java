/** The routes of the HTTP API. {@link ApiRoutes} lists them. */
package io.epochsync.server.api;
