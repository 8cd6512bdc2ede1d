package io.epochsync.server.json;

import com.fasterxml.jackson.core.JsonToken;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ConflictPolicies;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Parses the body of a push into canonical mutations. */
public final class PushParser {
  private static final List<String> BODY_MEMBERS = List.of("mutations", "histories");
  private static final List<String> MUTATION_MEMBERS =
      List.of(
          "key",
          "patient",
          "operations",
          "baseVersion",
          "team",
          "onConflict",
          "createPatient",
          "history",
          "after",
          "overwriteFields",
          "wholeRecords");
  private static final List<String> OPERATION_MEMBERS = List.of("op", "record", "set", "unset");
  private static final List<String> OPERATION_KINDS = List.of("update", "create", "delete");
  private static final List<String> CONFLICT_POLICIES = List.of("hold", "overwrite");

  private final JsonInput input;
  private final BasisParser basisParser;
  private final Push push = new Push(new ArrayList<>(), new ArrayList<>());

  /** The last valid team, if any, which the next mutation probably repeats. */
  private List<String> expectedTeams = List.of();

  /** Leaves the document unfinished. It is frequent, so it has no stack trace. */
  private static final class MutationLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MutationLimitException() {
      super(null, null, false, false);
    }
  }

  /** {@code histories} is null until they have been read. */
  private PushParser(JsonInput input, @Nullable List<Mutation.History> histories) {
    this.input = input;
    basisParser = new BasisParser(input, histories);
  }

  /** Returns the push, or throws {@link ApiException} if the whole request is refused. */
  public static Push parse(byte[] body) {
    return parseIfShort(body, Limits.MAX_MUTATIONS_PER_PUSH)
        .orElseThrow(
            () ->
                new ApiException(
                    ErrorCode.TOO_LARGE,
                    "mutations has more than " + Limits.MAX_MUTATIONS_PER_PUSH + " elements"));
  }

  /** As {@link #parse}, but stops and returns empty after {@code maxMutations} if more follow. */
  public static Optional<Push> parseIfShort(byte[] body, int maxMutations) {
    try {
      return Optional.of(readDocument(body, maxMutations));
    } catch (MutationLimitException _) {
      return Optional.empty();
    }
  }

  private static Push readDocument(byte[] body, int maxMutations) {
    PushParser parser = runParser(body, maxMutations, null);
    List<Mutation.History> lateHistories = parser.basisParser.findLateHistories();
    return lateHistories == null ? parser.push : runParser(body, maxMutations, lateHistories).push;
  }

  private static PushParser runParser(
      byte[] body, int maxMutations, @Nullable List<Mutation.History> histories) {
    return JsonInput.readDocument(
        ByteBuffer.wrap(body),
        "body",
        input -> new PushParser(input, histories).readPush(maxMutations));
  }

  private PushParser readPush(int maxMutations) {
    boolean hasMutations = false;
    boolean hasHistories = false;
    String name = input.isAt(JsonToken.START_OBJECT) ? input.nextMember(BODY_MEMBERS) : null;
    for (; name != null; name = input.nextMember(BODY_MEMBERS)) {
      if (name.equals("mutations") && !hasMutations) {
        hasMutations = true;
        readMutations(maxMutations);
      } else if (name.equals("histories") && !hasHistories) {
        hasHistories = true;
        basisParser.readHistories();
      } else {
        break;
      }
    }
    if (name != null || !hasMutations) {
      throw JsonInput.createInvalid(
          "body must be an object whose only members are mutations and optionally histories"
              + (name == null ? "" : ", but it has " + JsonInput.quoteName(name)));
    }
    return this;
  }

  private void readMutations(int maxMutations) {
    if (!input.isAt(JsonToken.START_ARRAY)) {
      throw JsonInput.createInvalid("mutations must be an array");
    }
    while (input.nextElement()) {
      if (push.entries().size() == maxMutations) {
        throw new MutationLimitException();
      }
      readMutation();
    }
  }

  private void readMutation() {
    String key = null;
    String patient = "";
    List<Operation> operations = List.of();
    long baseVersion = Mutation.NO_BASE_VERSION;
    String team = null;
    boolean holdOnConflict = true;
    boolean createPatient = false;
    Mutation.History history = null;
    List<Dependency> after = null;
    List<Dependency.RecordField> overwriteFields = List.of();
    List<String> wholeRecords = List.of();
    input.limitFieldBytes(Limits.MAX_MUTATION_BYTES);
    int seenMask = 0;
    for (String name =
            input.isAt(JsonToken.START_OBJECT) ? input.nextMember(MUTATION_MEMBERS) : null;
        name != null;
        name = input.nextMember(MUTATION_MEMBERS)) {
      seenMask = input.markMember(MUTATION_MEMBERS, seenMask, name, "mutation");
      switch (input.isAt(JsonToken.VALUE_NULL) ? "" : name) {
        case "key" ->
            key =
                input.expectToken(JsonToken.VALUE_STRING, name, "a string")
                    ? input.readIdentifier(name)
                    : key;
        case "patient" -> patient = input.readString(name);
        case "operations" -> operations = readOperations();
        case "baseVersion" -> baseVersion = input.readInteger(name, 0, Long.MAX_VALUE);
        case "team" -> team = readTeam();
        case "onConflict" -> holdOnConflict = readHoldOnConflict();
        case "createPatient" -> createPatient = input.readBoolean(name);
        case "history" -> history = basisParser.readHistory();
        case "after" -> after = basisParser.readAfter();
        case "overwriteFields" ->
            overwriteFields = basisParser.readFields(BasisParser.OVERWRITE_FIELDS);
        case "wholeRecords" -> wholeRecords = basisParser.readRecords(name);
        default -> input.skipValue();
      }
    }
    if (key == null) {
      throw JsonInput.createInvalid(
          "mutations[" + push.entries().size() + "] must be an object with a string key");
    }
    input.checkIdentifier("patient", patient);
    if (operations.isEmpty()) {
      input.addFault("operations must have at least one element");
    }
    if (createPatient && team == null) {
      input.addFault("createPatient requires team");
    }
    addMutation(
        new Mutation(
            key,
            patient,
            input.hasFault() ? Operations.EMPTY : Operations.encode(operations),
            createPatient && baseVersion == 0 ? Mutation.UNSEEN_PATIENT : baseVersion,
            team,
            holdOnConflict,
            createPatient,
            history,
            after,
            null,
            overwriteFields.isEmpty() && wholeRecords.isEmpty()
                ? ConflictPolicies.NONE
                : new ConflictPolicies(overwriteFields, wholeRecords)));
  }

  private void addMutation(Mutation mutation) {
    String fault = input.takeFault();
    MutationResult rejection = null;
    if (input.exceedsFieldLimit() || mutation.estimateBytes() > Limits.MAX_MUTATION_BYTES) {
      rejection =
          MutationResult.refused(
              MutationResult.Reason.TOO_LARGE,
              (mutation.after() == null ? "operations" : "operations and after")
                  + " exceed the limit of "
                  + Limits.MAX_MUTATION_BYTES
                  + " bytes");
    } else if (fault != null) {
      rejection = MutationResult.refused(MutationResult.Reason.INVALID, fault);
    } else {
      push.mutations().add(mutation);
    }
    push.entries().add(new Push.Entry(mutation.key(), rejection));
  }

  private String readTeam() {
    String team = input.readString("team", expectedTeams);
    if (!expectedTeams.contains(team)) {
      input.checkIdentifier("team", team);
      expectedTeams = input.hasFault() ? List.of() : List.of(team);
    }
    return team;
  }

  private boolean readHoldOnConflict() {
    String policy = input.readString("onConflict", CONFLICT_POLICIES);
    if (!CONFLICT_POLICIES.contains(policy)) {
      input.addFault("onConflict must be hold or overwrite");
    }
    return policy.equals("hold");
  }

  private List<Operation> readOperations() {
    List<Operation> operations = new ArrayList<>(1);
    if (input.expectToken(JsonToken.START_ARRAY, "operations", "an array")) {
      while (input.nextElement()) {
        if (input.hasFault()) {
          input.skipValue();
        } else if (input.expectToken(
            JsonToken.START_OBJECT, "each element of operations", "an object")) {
          operations.add(readOperation());
        }
      }
    }
    return operations;
  }

  private Operation readOperation() {
    String kindName = "";
    String record = "";
    List<Field> set = List.of();
    List<String> unset = List.of();
    int seenMask = 0;
    for (String name = input.nextMember(OPERATION_MEMBERS);
        name != null;
        name = input.nextMember(OPERATION_MEMBERS)) {
      seenMask = input.markMember(OPERATION_MEMBERS, seenMask, name, "operation");
      switch (input.isAt(JsonToken.VALUE_NULL) ? "" : name) {
        case "op" -> kindName = input.readString(name, OPERATION_KINDS);
        case "record" -> record = input.readString(name);
        case "set" -> set = input.readFields(name);
        case "unset" -> unset = readFieldNames();
        default -> input.skipValue();
      }
    }
    Operation.Kind kind =
        switch (kindName) {
          case "create" -> Operation.Kind.CREATE;
          case "update" -> Operation.Kind.UPDATE;
          default -> Operation.Kind.DELETE;
        };
    if (kind == Operation.Kind.DELETE && !kindName.equals("delete")) {
      input.addFault("op must be create, update or delete");
    } else if (kind == Operation.Kind.DELETE && !(set.isEmpty() && unset.isEmpty())) {
      input.addFault("a delete must not have set or unset");
    }
    return new Operation(kind, input.checkIdentifier("record", record), set, unset);
  }

  private List<String> readFieldNames() {
    SortedSet<String> names = new TreeSet<>();
    if (input.expectToken(JsonToken.START_ARRAY, "unset", "an array")) {
      while (input.nextElement()) {
        String name = input.readString("each element of unset");
        input.checkFieldName("unset", name);
        if (!input.hasFault() && names.add(name)) {
          input.countFieldBytes(name.length() + 1);
        }
      }
    }
    return new ArrayList<>(names);
  }
}
