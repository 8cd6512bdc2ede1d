/**
 * The controller: the Raft group that owns the cluster state, detects failures and runs the
 * planners.
 */
package io.epochsync.cluster.control.controller;
