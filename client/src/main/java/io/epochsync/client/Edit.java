package io.epochsync.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Identifiers;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An atomic change to one patient that an application wants to make. The constructor rejects what
 * the server would reject as invalid, so that the application learns of it while it is offline.
 *
 * @param overwritesOnConflict whether the server applies the write, instead of holding it, if it
 *     replaces a value that another writer set after the base version
 * @param baseVersion the {@link PatientView#version} that the author saw. Null claims that the
 *     author sees what {@link SyncClient#getPatient} returns at the moment of the write
 * @param newPatientTeam the team in which to create the patient if it does not exist
 * @param attachments each sets the field {@code $attachment} of its record, which it creates unless
 *     an operation names it
 */
public record Edit(
    String patient,
    List<Operation> operations,
    boolean overwritesOnConflict,
    @Nullable ViewVersion baseVersion,
    @Nullable String newPatientTeam,
    List<Attachment> attachments) {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Limits.MAX_VALUE_DEPTH)
                  .maxNumberLength(Limits.MAX_MUTATION_BYTES)
                  .maxNameLength(Limits.MAX_MUTATION_BYTES)
                  .build())
          .build();

  public Edit {
    requireIdentifier("patient", patient);
    if (newPatientTeam != null) {
      requireIdentifier("newPatientTeam", newPatientTeam);
    }
    if (baseVersion != null && !baseVersion.patient.equals(patient)) {
      throw new IllegalArgumentException(
          "baseVersion is of patient " + baseVersion.patient + ", expected " + patient);
    }
    if (operations.isEmpty() && attachments.isEmpty()) {
      throw new IllegalArgumentException("operations must contain at least one operation");
    }
    operations = Collections.unmodifiableList(new ArrayList<>(operations));
    operations.forEach(Edit::validateOperation);
    attachments = Collections.unmodifiableList(new ArrayList<>(attachments));
    if (attachments.stream().map(Attachment::record).distinct().count() < attachments.size()) {
      throw new IllegalArgumentException("attachments must name each record once");
    }
  }

  /** Creates an edit without attachments. */
  public Edit(
      String patient,
      List<Operation> operations,
      boolean overwritesOnConflict,
      @Nullable ViewVersion baseVersion,
      @Nullable String newPatientTeam) {
    this(
        patient,
        operations,
        overwritesOnConflict,
        baseVersion,
        newPatientTeam,
        Collections.emptyList());
  }

  /** Returns an edit without a base that only stores {@code attachment}. */
  public static Edit ofAttachment(String patient, Attachment attachment) {
    return new Edit(
        patient, Collections.emptyList(), false, null, null, Collections.singletonList(attachment));
  }

  public Edit withAttachment(Attachment attachment) {
    List<Attachment> all = new ArrayList<>(attachments);
    all.add(attachment);
    return new Edit(patient, operations, overwritesOnConflict, baseVersion, newPatientTeam, all);
  }

  /** Returns an edit without a base. To save a form, use {@link PatientView#createEdit}. */
  public static Edit of(String patient, Operation... operations) {
    return new Edit(patient, Arrays.asList(operations), false, null, null);
  }

  /**
   * Returns a field whose value is the JSON string for {@code text}.
   *
   * @throws IllegalArgumentException if {@code text} has a lone surrogate
   */
  public static Field createTextField(String name, String text) {
    return Field.of(
        name, '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"');
  }

  public Edit overwriteOnConflict() {
    return new Edit(patient, operations, true, baseVersion, newPatientTeam, attachments);
  }

  /** Bases this edit on the {@code version} of the view from which its form was opened. */
  public Edit withBaseVersion(ViewVersion version) {
    Objects.requireNonNull(version, "version");
    return new Edit(
        patient, operations, overwritesOnConflict, version, newPatientTeam, attachments);
  }

  public Edit createPatientIn(String team) {
    return new Edit(patient, operations, overwritesOnConflict, baseVersion, team, attachments);
  }

  private static void validateOperation(Operation operation) {
    requireIdentifier("record", operation.record());
    if (operation.kind() == Operation.Kind.DELETE
        && !(operation.set().isEmpty() && operation.unset().isEmpty())) {
      throw new IllegalArgumentException(
          "the delete of record " + operation.record() + " must not set or unset fields");
    }
    operation.unset().forEach(name -> requireFieldName(operation.record(), name));
    Set<String> names = new HashSet<>();
    for (Field field : operation.set()) {
      requireFieldName(operation.record(), field.name());
      if (!names.add(field.name())) {
        throw new IllegalArgumentException(
            "field \"" + field.name() + "\" of record " + operation.record() + " is set twice");
      }
      if (!isJsonValue(field.json())) {
        throw new IllegalArgumentException(
            "field \""
                + field.name()
                + "\" of record "
                + operation.record()
                + " must be one JSON value in UTF-8, nested at most "
                + Limits.MAX_VALUE_DEPTH
                + " deep, without surrounding whitespace");
      }
    }
  }

  private static boolean isJsonValue(byte[] json) {
    try {
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(json)).toString();
      try (JsonParser parser = JSON.createParser(text)) {
        return text.equals(text.trim())
            && parser.nextToken() != null
            && parser.skipChildren().nextToken() == null;
      }
    } catch (IOException e) {
      // The parser's message quotes the value, so it must not become the cause of an exception.
      return false;
    }
  }

  private static void requireFieldName(String record, String name) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(name)) {
      throw new IllegalArgumentException(
          "a field name of record " + record + " has a lone surrogate, which UTF-8 cannot encode");
    }
    int byteCount = name.getBytes(StandardCharsets.UTF_8).length;
    if (byteCount == 0 || byteCount > Limits.MAX_FIELD_NAME_BYTES) {
      throw new IllegalArgumentException(
          "a field name of record "
              + record
              + " has "
              + byteCount
              + " bytes, expected 1 to "
              + Limits.MAX_FIELD_NAME_BYTES);
    }
  }

  static void requireIdentifier(String parameter, String value) {
    if (!Identifiers.isValid(value)) {
      throw new IllegalArgumentException(
          parameter + " \"" + value + "\" does not match " + Identifiers.PATTERN);
    }
  }
}
