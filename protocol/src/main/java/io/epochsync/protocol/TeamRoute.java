package io.epochsync.protocol;

import java.util.List;

/** A team and the base URLs of its replicas, leader first. */
public record TeamRoute(String team, List<String> replicas) {}
