package io.epochsync.bench.check;

import io.epochsync.bench.evidence.FrameSummary;
import io.epochsync.protocol.Event;
import java.util.List;

/**
 * A distinct frame whose changes were compared with the model once, for all of its readers.
 *
 * @param events the frame's events without their content
 * @param patients for each state or change, its patient
 * @param restrictedPatients those of {@code patients} that were not always in the team
 * @param acknowledgementTimes for each change, when its measured write was acknowledged, or 0
 */
record CheckedFrame(
    FrameSummary summary,
    List<? extends Event> events,
    TeamPatient[] patients,
    List<TeamPatient> restrictedPatients,
    long[] acknowledgementTimes) {}
