/** The data plane's configuration, and the queues and quotas that delay or refuse work. */
package io.epochsync.cluster.data.admission;
