package io.epochsync.server.json;

import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Identifiers;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Collects the mutations of a push, and applies the rules that do not depend on its encoding. Not
 * thread-safe.
 */
final class PushBuilder {
  /**
   * The mutations that follow this many {@link Mutation#countNames names} get {@code retry},
   * because a parsed name takes up to 25 times its encoded size.
   */
  private static final int MAX_NAME_COUNT = 1 << 17;

  private final InputCheck check;
  private final Push push = new Push(new ArrayList<>(), new ArrayList<>());

  /** The last valid team, which the next mutation probably repeats. */
  private @Nullable String validTeam;

  private int nameCount;

  PushBuilder(InputCheck check) {
    this.check = check;
  }

  static ApiException createCountError(String name) {
    return new ApiException(
        ErrorCode.TOO_LARGE,
        name + " has more than " + Limits.MAX_MUTATIONS_PER_PUSH + " elements");
  }

  Push getPush() {
    return push;
  }

  /** A fault of {@code histories}, or one that is pending, refuses the whole request. */
  void checkHistories(List<Mutation.History> histories) {
    for (Mutation.History history : histories) {
      if (history.cursor().isEmpty()) {
        check.addFault("each element of histories must have a cursor");
      }
      check.checkIdentifier("the team of each element of histories", history.team());
    }
    String fault = check.takeFault();
    if (fault != null) {
      throw JsonInput.createInvalid(fault);
    }
  }

  /** Returns the canonical operation. The names of {@code set} must be checked and sorted. */
  Operation createOperation(
      Operation.Kind kind, String record, List<Field> set, Collection<String> unset) {
    if (kind == Operation.Kind.DELETE && !(set.isEmpty() && unset.isEmpty())) {
      check.addFault("a delete must not have set or unset");
    }
    unset.forEach(name -> check.checkFieldName("unset", name));
    return new Operation(
        kind,
        check.checkIdentifier("record", record),
        set,
        unset.isEmpty() ? List.of() : List.copyOf(new TreeSet<>(unset)));
  }

  /** Adds {@code mutation}, whose operations are canonical, or rejects it for a pending fault. */
  void addMutation(Mutation mutation) {
    if (mutation.estimateBytes() > Limits.MAX_MUTATION_BYTES) {
      rejectTooLarge(mutation.key(), mutation.after() != null);
      return;
    }
    checkMembers(mutation);
    String fault = check.takeFault();
    if (fault != null) {
      rejectInvalid(mutation.key(), fault);
      return;
    }
    addValidMutation(
        mutation.createPatient() && mutation.baseVersion() == 0
            ? mutation.withBaseVersion(Mutation.UNSEEN_PATIENT)
            : mutation);
  }

  /** See {@link Push#mapMutations}. */
  static Push mapMutations(Push source, UnaryOperator<Mutation> mapper) {
    PushBuilder builder = new PushBuilder(new InputCheck());
    Iterator<Mutation> mutations = source.mutations().iterator();
    for (Push.Entry entry : source.entries()) {
      if (entry.rejection() != null) {
        builder.push.entries().add(entry);
      } else {
        Mutation mutation = mutations.next();
        builder.addValidMutation(
            builder.nameCount < MAX_NAME_COUNT ? mapper.apply(mutation) : mutation);
      }
    }
    return builder.push;
  }

  private void addValidMutation(Mutation mutation) {
    if (nameCount >= MAX_NAME_COUNT) {
      rejectMutation(
          mutation.key(),
          MutationResult.refused(
              MutationResult.Reason.UNAVAILABLE,
              "the earlier mutations of the push have "
                  + nameCount
                  + " names in after, their policies and their guards, and the limit is "
                  + MAX_NAME_COUNT));
      return;
    }
    nameCount += mutation.countNames();
    push.entries().add(new Push.Entry(mutation.key(), null));
    push.mutations().add(mutation);
  }

  void rejectInvalid(String key, String detail) {
    rejectMutation(key, MutationResult.refused(MutationResult.Reason.INVALID, detail));
  }

  void rejectTooLarge(String key, boolean hasAfter) {
    rejectMutation(
        key,
        MutationResult.refused(
            MutationResult.Reason.TOO_LARGE,
            (hasAfter ? "operations and after" : "operations")
                + " exceed the limit of "
                + Limits.MAX_MUTATION_BYTES
                + " bytes"));
  }

  private void rejectMutation(String key, MutationResult rejection) {
    check.takeFault();
    push.entries().add(new Push.Entry(key, rejection));
  }

  private void checkMembers(Mutation mutation) {
    check.checkIdentifier("key", mutation.key());
    check.checkIdentifier("patient", mutation.patient());
    if (mutation.operations().isEmpty()) {
      check.addFault("operations must have at least one element");
    }
    if (mutation.baseVersion() < Mutation.NO_BASE_VERSION) {
      check.addFault("baseVersion must be an integer from 0 to " + Long.MAX_VALUE);
    }
    String team = mutation.team();
    if (team == null && mutation.createPatient()) {
      check.addFault("createPatient requires team");
    } else if (team != null && !team.equals(validTeam)) {
      check.checkIdentifier("team", team);
      validTeam = check.hasFault() ? null : team;
    }
    List<Dependency> after = mutation.after();
    if (after != null) {
      after.forEach(this::checkDependency);
    }
    if (!mutation.policies().isEmpty()) {
      checkFields("overwriteFields", mutation.policies().overwriteFields());
      checkRecords("each element of wholeRecords", mutation.policies().wholeRecords());
    }
  }

  private void checkDependency(Dependency dependency) {
    check.checkIdentifier("after.key", dependency.key());
    if (dependency.version() < 0) {
      check.addFault("after.version must be an integer from 1 to " + Long.MAX_VALUE);
    }
    checkFields("after.fields", dependency.fields());
    checkRecords("each element of after.deletions", dependency.deletions());
  }

  private void checkFields(String member, List<Dependency.RecordField> names) {
    for (Dependency.RecordField name : names) {
      if (!Identifiers.isValid(name.record())) {
        check.checkIdentifier("each member name of " + member, name.record());
      }
      check.checkFieldName(member, name.field());
    }
  }

  private void checkRecords(String subject, List<String> records) {
    records.forEach(record -> check.checkIdentifier(subject, record));
  }
}
