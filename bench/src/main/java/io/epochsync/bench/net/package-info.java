/** The load generator's connections to nodes and to other generators. */
package io.epochsync.bench.net;
