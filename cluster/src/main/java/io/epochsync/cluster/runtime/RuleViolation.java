package io.epochsync.cluster.runtime;

/** The labels under which a leader counts a failed guard. */
public record RuleViolation(String rule, String check, boolean isEnforced) {}
