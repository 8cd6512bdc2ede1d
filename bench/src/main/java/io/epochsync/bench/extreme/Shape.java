package io.epochsync.bench.extreme;

import java.util.Locale;
import java.util.function.Consumer;

/** The shapes, in the order of a run. */
public enum Shape {
  REQUEST_BYTES,
  NAMES_AND_NESTING,
  PUSH_LENGTH,
  BATCH_LENGTH,
  PATIENT_TEAMS,
  PURGE_RECORDS,
  RECORD_BYTES,
  PATIENT_BYTES,
  HELD_COUNT,
  HELD_BYTES,
  UNSEEN_FIELDS,
  RELEASE_BYTES,
  REVIEW_BYTES,
  PATIENTS,
  MEMBERS,
  USER_TEAMS,
  DEVICES,
  REMOVALS,
  RECORDS,
  FIELDS,
  OPERATIONS,
  KEYS,
  HELD_PATIENTS,
  PURGES,
  READERS,
  REASSIGNMENTS,
  PURGED_RECORDS,
  ACTIVE_TEAMS,
  TEAMS;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the calls of the shape, which throw an exception at the first wrong answer. */
  Consumer<ShapeContext> getGenerator() {
    return switch (this) {
      case REQUEST_BYTES -> LimitShapes::checkRequestBytes;
      case NAMES_AND_NESTING -> LimitShapes::checkNamesAndNesting;
      case PUSH_LENGTH -> LimitShapes::checkPushLength;
      case BATCH_LENGTH -> LimitShapes::checkBatchLength;
      case PATIENT_TEAMS -> LimitShapes::checkPatientTeams;
      case PURGE_RECORDS -> LimitShapes::checkPurgeRecords;
      case RECORD_BYTES -> LimitShapes::checkRecordBytes;
      case PATIENT_BYTES -> LimitShapes::checkPatientBytes;
      case HELD_COUNT -> LimitShapes::checkHeldCount;
      case HELD_BYTES -> LimitShapes::checkHeldBytes;
      case UNSEEN_FIELDS -> AmplificationShapes::checkUnseenFields;
      case RELEASE_BYTES -> AmplificationShapes::checkReleaseBytes;
      case REVIEW_BYTES -> AmplificationShapes::checkReviewBytes;
      case PATIENTS -> QuantityShapes::checkPatients;
      case MEMBERS -> QuantityShapes::checkMembers;
      case USER_TEAMS -> QuantityShapes::checkUserTeams;
      case DEVICES -> QuantityShapes::checkDevices;
      case REMOVALS -> QuantityShapes::checkRemovals;
      case RECORDS -> QuantityShapes::checkRecords;
      case FIELDS -> QuantityShapes::checkFields;
      case OPERATIONS -> QuantityShapes::checkOperations;
      case KEYS -> QuantityShapes::checkKeys;
      case HELD_PATIENTS -> QuantityShapes::checkHeldPatients;
      case PURGES -> QuantityShapes::checkPurges;
      case READERS -> ChurnShapes::checkReaders;
      case REASSIGNMENTS -> ChurnShapes::checkReassignments;
      case PURGED_RECORDS -> ChurnShapes::checkPurgedRecords;
      case ACTIVE_TEAMS -> ChurnShapes::checkActiveTeams;
      case TEAMS -> QuantityShapes::checkTeams;
    };
  }
}
