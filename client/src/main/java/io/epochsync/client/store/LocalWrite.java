package io.epochsync.client.store;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.MutationResult.Status;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A mutation made on this device, and its outcome so far.
 *
 * @param sequence the position in the upload queue
 * @param mutation has only the operations that the device still stores
 * @param result null while the write is queued; never has the status {@code RETRY}
 * @param purgedRecords the records whose operations a purge removed from {@code mutation}
 * @param isSuperseded whether a later write of this device may have changed the same data
 * @param isCreationObsolete whether {@code mutation} creates a patient that a page has already
 *     delivered or removed, so that this write no longer makes the patient visible
 */
public record LocalWrite(
    long sequence,
    Mutation mutation,
    @Nullable MutationResult result,
    List<String> purgedRecords,
    boolean isSuperseded,
    boolean isCreationObsolete) {
  private static final int FORMAT_VERSION = 2;

  public boolean isQueued() {
    return result == null;
  }

  /** Returns whether this write creates a patient that no page has delivered or removed yet. */
  public boolean createsUndeliveredPatient() {
    return mutation.createPatient() && !isCreationObsolete;
  }

  public boolean hasStatus(Status status) {
    return result != null && result.status() == status;
  }

  public boolean isHeldOrDiscarded() {
    return hasStatus(Status.HELD) || hasReason(Reason.DISCARDED);
  }

  /** Returns whether this write has text that the server may lack. It keeps a discarded write's. */
  public boolean isOnlyCopy() {
    return isQueued()
        || (hasStatus(Status.REJECTED)
            && !hasReason(Reason.DISCARDED)
            && !mutation.operations().isEmpty());
  }

  public boolean hasReason(Reason reason) {
    return result != null && result.reason() == reason;
  }

  /** Returns the distinct records of the stored operations, in order. */
  public Set<String> listRecords() {
    Set<String> records = new LinkedHashSet<>();
    for (OperationScanner scanner = mutation.operations().scan(); scanner.nextOperation(); ) {
      records.add(scanner.getRecord());
    }
    return records;
  }

  public LocalWrite withResult(@Nullable MutationResult newResult) {
    return new LocalWrite(
        sequence, mutation, newResult, purgedRecords, isSuperseded, isCreationObsolete);
  }

  public LocalWrite markSuperseded() {
    return new LocalWrite(sequence, mutation, result, purgedRecords, true, isCreationObsolete);
  }

  /** Returns this write unchanged if it does not create its patient. */
  public LocalWrite markCreationObsolete() {
    return new LocalWrite(
        sequence, mutation, result, purgedRecords, isSuperseded, mutation.createPatient());
  }

  /** Returns this write with the {@code createPatient} and {@code team} of {@code admission}. */
  public LocalWrite withAdmission(Mutation admission) {
    return new LocalWrite(
        sequence,
        new Mutation(
            mutation.key(),
            mutation.patient(),
            mutation.operations(),
            mutation.baseVersion(),
            admission.team(),
            mutation.holdOnConflict(),
            true),
        result,
        purgedRecords,
        isSuperseded,
        isCreationObsolete);
  }

  public LocalWrite withoutOperations() {
    return new LocalWrite(
        sequence,
        replaceOperations(Operations.EMPTY),
        result,
        purgedRecords,
        isSuperseded,
        isCreationObsolete);
  }

  /**
   * Returns this write without the operations on records that {@code isPurged} accepts. If that
   * leaves none, the write is rejected as purged, unless it was applied.
   */
  public LocalWrite excludePurgedRecords(Predicate<String> isPurged) {
    Set<String> excluded = listRecords();
    excluded.removeIf(isPurged.negate());
    if (excluded.isEmpty()) {
      return this;
    }
    Operations remainder = mutation.operations().excludeRecords(excluded);
    List<String> allExcluded = new ArrayList<>(purgedRecords);
    allExcluded.addAll(excluded);
    LocalWrite write =
        new LocalWrite(
            sequence,
            replaceOperations(remainder),
            result,
            Collections.unmodifiableList(allExcluded),
            isSuperseded,
            isCreationObsolete);
    return remainder.isEmpty() ? write.purgeAllOperations() : write;
  }

  /** Returns this write without operations, and rejected as purged unless it was applied. */
  public LocalWrite purgeAllOperations() {
    return hasStatus(Status.APPLIED) || hasReason(Reason.PURGED)
        ? withoutOperations()
        : withoutOperations().withResult(MutationResult.refused(Reason.PURGED));
  }

  /**
   * Returns the mutation to push. It names each purged record in an update without fields, so that
   * the server holds the other operations instead of applying a part of an atomic change.
   */
  public Mutation toPushedMutation() {
    if (purgedRecords.isEmpty()) {
      return mutation;
    }
    List<Operation> operations = mutation.operations().decode();
    purgedRecords.forEach(record -> operations.add(Operation.update(record)));
    return replaceOperations(Operations.encode(operations));
  }

  /** Returns the bytes that a {@link Storage} adapter stores. */
  public byte[] encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeVarint(sequence)
            .writeString(mutation.key())
            .writeString(mutation.patient());
    mutation.operations().write(writer);
    writer
        .writeSignedVarint(mutation.baseVersion())
        .writeOptionalString(mutation.team())
        .writeBoolean(mutation.holdOnConflict())
        .writeBoolean(mutation.createPatient())
        .writeBoolean(result != null);
    if (result != null) {
      Reason reason = result.reason();
      writer.writeEnum(result.status()).writeBoolean(reason != null);
      if (reason != null) {
        writer.writeEnum(reason);
      }
      writer.writeVarint(result.version()).writeOptionalString(result.detail());
    }
    return writer
        .writeStrings(purgedRecords)
        .writeBoolean(isSuperseded)
        .writeBoolean(isCreationObsolete)
        .toByteArray();
  }

  /**
   * Decodes the bytes of {@link #encode}, or those of format version 1. Conflicts are reported to
   * listeners only and not stored.
   */
  public static LocalWrite decode(byte[] bytes) {
    boolean isVersion1 = new ByteReader(bytes).readByte() == 1;
    ByteReader reader = new ByteReader(bytes);
    reader.readFormatVersion("local write", isVersion1 ? 1 : FORMAT_VERSION);
    long sequence = reader.readVarint();
    Mutation mutation =
        new Mutation(
            reader.readString(),
            reader.readString(),
            Operations.read(reader),
            reader.readSignedVarint(),
            reader.readOptionalString(),
            // In version 1, overwriting was the default and not a choice of the author.
            reader.readBoolean() || isVersion1,
            reader.readBoolean());
    MutationResult result = null;
    if (reader.readBoolean()) {
      result = isVersion1 ? readVersion1Result(reader) : readResult(reader);
    }
    return new LocalWrite(
        sequence,
        mutation,
        result,
        isVersion1 ? Collections.emptyList() : reader.readStrings(),
        isVersion1 || reader.readBoolean(),
        !isVersion1 && reader.readBoolean());
  }

  private static MutationResult readResult(ByteReader reader) {
    return new MutationResult(
        reader.readEnum(Status.values()),
        reader.readBoolean() ? reader.readEnum(Reason.values()) : null,
        reader.readVarint(),
        false,
        Collections.emptyList(),
        reader.readOptionalString(),
        Collections.emptyList());
  }

  private static MutationResult readVersion1Result(ByteReader reader) {
    return reader.readBoolean()
        ? MutationResult.refused(reader.readEnum(Reason.values()), reader.readOptionalString())
        : MutationResult.applied(reader.readVarint(), false, Collections.emptyList());
  }

  private Mutation replaceOperations(Operations operations) {
    return new Mutation(
        mutation.key(),
        mutation.patient(),
        operations,
        mutation.baseVersion(),
        mutation.team(),
        mutation.holdOnConflict(),
        mutation.createPatient());
  }
}
