/** The fault test: records client histories and checks them against each promise. */
package io.epochsync.bench.fault;
