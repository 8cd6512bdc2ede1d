/** The calls of tablets: pushes ({@link PushJob}) and pulls ({@link PullSession}). */
package io.epochsync.cluster.data.sync;
