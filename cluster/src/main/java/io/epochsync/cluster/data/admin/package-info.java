/** The calls of administrators: access changes, imports, purges, held writes and reports. */
package io.epochsync.cluster.data.admin;
