/** The write policy: its file, and the guards that it attaches to the mutations of tablets. */
package io.epochsync.server.policy;
