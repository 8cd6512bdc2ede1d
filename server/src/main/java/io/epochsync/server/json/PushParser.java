package io.epochsync.server.json;

import com.fasterxml.jackson.core.JsonToken;
import io.epochsync.protocol.ConflictPolicies;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Guards;
import io.epochsync.protocol.Identifiers;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Parses the JSON body of a push into canonical mutations. */
final class PushParser {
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
          "wholeRecords",
          "needsReview");
  private static final List<String> OPERATION_MEMBERS = List.of("op", "record", "set", "unset");
  private static final List<String> OPERATION_KINDS = List.of("update", "create", "delete");
  private static final List<String> CONFLICT_POLICIES = List.of("hold", "overwrite");

  private final JsonInput input;
  private final BasisParser basisParser;
  private final PushBuilder builder;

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
    builder = new PushBuilder(input);
  }

  /** See {@link PushFormat#parseIfShort}. */
  static Optional<Push> parseIfShort(byte[] body, int maxMutations) {
    try {
      return Optional.of(readDocument(body, maxMutations));
    } catch (MutationLimitException _) {
      return Optional.empty();
    }
  }

  private static Push readDocument(byte[] body, int maxMutations) {
    PushParser parser = runParser(body, maxMutations, null);
    List<Mutation.History> lateHistories = parser.basisParser.findLateHistories();
    return (lateHistories == null ? parser : runParser(body, maxMutations, lateHistories))
        .builder.getPush();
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
        builder.checkHistories(basisParser.readHistories());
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
      if (builder.getPush().entries().size() == maxMutations) {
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
    boolean needsReview = false;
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
                    ? input.readString(name)
                    : key;
        case "patient" -> patient = input.readString(name);
        case "operations" -> operations = readOperations();
        case "baseVersion" -> baseVersion = input.readInteger(name, 0, Long.MAX_VALUE);
        case "team" -> team = readTeam();
        case "onConflict" -> holdOnConflict = readHoldOnConflict();
        case "createPatient" -> createPatient = input.readBoolean(name);
        case "needsReview" -> needsReview = input.readBoolean(name);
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
          "mutations["
              + builder.getPush().entries().size()
              + "] must be an object with a string key");
    }
    if (input.exceedsFieldLimit()) {
      builder.rejectTooLarge(key, after != null);
      return;
    }
    builder.addMutation(
        new Mutation(
            key,
            patient,
            input.hasFault() ? Operations.EMPTY : Operations.encode(operations),
            baseVersion,
            team,
            holdOnConflict,
            createPatient,
            history,
            after,
            Mutation.Recovery.of(needsReview, null),
            overwriteFields.isEmpty() && wholeRecords.isEmpty()
                ? ConflictPolicies.NONE
                : new ConflictPolicies(overwriteFields, wholeRecords),
            Guards.NONE));
  }

  private String readTeam() {
    String team = input.readString("team", expectedTeams);
    if (!expectedTeams.contains(team)) {
      expectedTeams = Identifiers.isValid(team) ? List.of(team) : List.of();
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
    Set<String> unset = Set.of();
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
    }
    return builder.createOperation(kind, record, set, unset);
  }

  private Set<String> readFieldNames() {
    Set<String> names = new TreeSet<>();
    if (input.expectToken(JsonToken.START_ARRAY, "unset", "an array")) {
      while (input.nextElement()) {
        String name = input.readString("each element of unset");
        if (!input.hasFault() && names.add(name)) {
          input.countFieldBytes(name.length() + 1);
        }
      }
    }
    return names;
  }
}
