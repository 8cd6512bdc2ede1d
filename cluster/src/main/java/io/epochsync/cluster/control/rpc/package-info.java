/** The requests that nodes send to the controller, and its responses. */
package io.epochsync.cluster.control.rpc;
