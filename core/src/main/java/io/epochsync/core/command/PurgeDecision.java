package io.epochsync.core.command;

import io.epochsync.core.access.PurgeFindings;
import io.epochsync.core.patient.HeldTotals;

/**
 * What a purge of records finds in the home of {@code patient}, and the held writes that it leaves.
 */
public record PurgeDecision(
    String patient, Precondition precondition, PurgeFindings findings, HeldTotals held) {}
