/** The {@code demo} subcommand: a local cluster, synthetic patients and the demo page. */
package io.epochsync.cli.demo;
