package io.epochsync.bench.check;

/**
 * A patient that was ever in the team under check.
 *
 * @param slot its index in the arrays of that team's check
 */
record TeamPatient(
    int slot, int patient, String id, AccessPeriods assignment, PatientModel model) {}
