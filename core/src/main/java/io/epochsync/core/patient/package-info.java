/**
 * A team's copy of a patient: records, journal, idempotency keys and held writes. Start at {@link
 * PatientCopy}.
 */
package io.epochsync.core.patient;
