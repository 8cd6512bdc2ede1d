package io.epochsync.server.json;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.HeldWriteService.HeldSummary;
import io.epochsync.cluster.api.HeldWriteService.KeyConflict;
import io.epochsync.cluster.api.HeldWriteService.ReleaseResult;
import io.epochsync.core.partition.HeldReview;
import io.epochsync.core.partition.ReleasePlan;
import io.epochsync.core.patient.CommitLog;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.stream.Stream;

/** Encodes the response bodies of the calls on held writes. */
public final class HeldDocuments {
  private static final byte[] COMMA = {','};

  private HeldDocuments() {}

  public static ObjectNode describeWrite(HeldSummary summary) {
    ObjectNode description =
        Documents.createObject()
            .put("patient", summary.patient())
            .put("key", summary.key())
            .put("user", summary.user())
            .put("device", summary.device())
            .put("reason", summary.reason().getWireName())
            .put(
                "status",
                summary.reason() == MutationResult.Reason.DISCARDED ? "discarded" : "held")
            .put("heldAt", Documents.formatTime(summary.arrivalMillis()));
    return summary.admissionTeam() == null
        ? description
        : description.put("admissionTeam", summary.admissionTeam());
  }

  public static byte[] encodeQueues(HeldWriteService.QueueSummary summary) {
    ObjectNode document = Documents.createObject().put("total", summary.total());
    ArrayNode teams = document.putArray("teams");
    summary
        .queues()
        .forEach(
            queue ->
                teams
                    .addObject()
                    .put("team", queue.team())
                    .put("count", queue.count())
                    .put("oldestHeldAt", Documents.formatTime(queue.oldestHeldAtMillis())));
    return Documents.encode(document);
  }

  public static byte[] encodeAwaitingWrites(HeldWriteService.AwaitingList list) {
    ObjectNode document = Documents.createObject().put("count", list.count());
    ArrayNode held = document.putArray("held");
    for (HeldWriteService.AwaitingWrite write : list.writes()) {
      ObjectNode description = describeWrite(write.summary());
      if (write.conflicts() != null) {
        ArrayNode conflicts = description.putArray("conflicts");
        write.conflicts().forEach(conflict -> putConflict(conflicts.addObject(), conflict));
      }
      held.add(description);
    }
    return Documents.encode(document);
  }

  /** Returns the problem of a release that changed nothing. */
  public static byte[] encodeConflicts(ReleaseResult.Conflicting refusal) {
    ObjectNode problem =
        Documents.createProblem(ErrorCode.CONFLICT, formatDetail(refusal))
            .put("version", refusal.version());
    ArrayNode conflicts = problem.putArray("conflicts");
    refusal
        .conflicts()
        .forEach(
            found -> putConflict(conflicts.addObject().put("key", found.key()), found.conflict()));
    return Documents.encode(problem);
  }

  /** Returns the problem of a release that lacks writes of its groups. */
  public static byte[] encodeMissingKeys(ReleaseResult.Incomplete refusal) {
    String detail =
        "held write %s belongs to the same group; review the group, and release all its keys together"
            .formatted(refusal.missingKeys().getFirst());
    return Documents.encode(
        Documents.createProblem(ErrorCode.INCOMPLETE_GROUP, detail)
            .putPOJO("missingKeys", refusal.missingKeys()));
  }

  /** Returns the parts of the text. Each is encoded on demand, which can read the store. */
  static Iterator<byte[]> encodeWrite(GatedResponse.HeldWrite heldWrite) {
    HeldReview review = heldWrite.review();
    ObjectNode description =
        describeWrite(heldWrite.summary())
            .put("version", review.version())
            .put("history", heldWrite.history());
    CommitLog.Commit discard = review.held().discard();
    if (discard != null) {
      description
          .put("discardedBy", discard.user())
          .put("discardedAt", Documents.formatTime(discard.timeMillis()))
          .put("isCopied", review.isCopied());
    }
    ReleasePlan plan = review.plan();
    JsonOutput head = openWrite(description, review.held(), review.held().operations());
    return Stream.of(
            Stream.of(head.writeName("group").writeSymbol('[').toByteArray()),
            addCommas(
                plan.getSteps().stream()
                    .map(
                        step ->
                            openWrite(
                                    describeStep(step, review),
                                    step.held(),
                                    plan.readOperations(step))
                                .writeSymbol('}')
                                .toByteArray())),
            Stream.of("],\"records\":[".getBytes(StandardCharsets.US_ASCII)),
            addCommas(plan.streamRecords().map(HeldDocuments::encodeRecord)),
            Stream.of(new byte[] {']', '}'}))
        .reduce(Stream.empty(), Stream::concat)
        .iterator();
  }

  private static Stream<byte[]> addCommas(Stream<byte[]> elements) {
    return elements.flatMap(element -> Stream.of(COMMA, element)).skip(1);
  }

  private static byte[] encodeRecord(ReleasePlan.RecordChange change) {
    JsonOutput output = new JsonOutput(256).writeSymbol('{').writeMember("record", change.record());
    EventWriter.writeFields(output.writeName("current"), change.current());
    EventWriter.writeFields(output.writeName("result"), change.result());
    if (change.isDeleted()) {
      output.writeName("isDeleted").writeBoolean(true);
    }
    return output.writeSymbol('}').toByteArray();
  }

  /** Starts an object with the members of {@code description} and the content of {@code held}. */
  private static JsonOutput openWrite(
      ObjectNode description, HeldMutation held, Operations operations) {
    long baseVersion = held.baseVersion() == Mutation.UNSEEN_PATIENT ? 0 : held.baseVersion();
    JsonOutput output = Documents.openObject(description.put("baseVersion", baseVersion));
    EventWriter.writeOperations(output.writeName("operations"), operations);
    return output;
  }

  private static ObjectNode describeStep(ReleasePlan.Step step, HeldReview review) {
    HeldWrite write = step.held().write();
    ObjectNode description =
        Documents.createObject()
            .put("key", write.key())
            .put("user", write.author().user())
            .put("device", write.author().device())
            .put("reason", write.reason().getWireName())
            .put("heldAt", Documents.formatTime(write.getArrivalMillis()))
            .putPOJO("dependsOn", step.dependsOn())
            .putPOJO("missingDependencies", step.missingDependencies())
            .put("action", step.isCopy() ? "copy" : "release");
    ArrayNode overwrites = description.putArray("overwrites");
    step.overwrites().forEach(overwrite -> putConflict(overwrites.addObject(), overwrite));
    ArrayNode conflicts = description.putArray("conflicts");
    for (ConflictFinder.Finding finding : step.conflicts()) {
      ObjectNode conflict = conflicts.addObject();
      putConflict(conflict, finding.conflict());
      conflict.put("version", finding.version());
      CommitLog.Commit commit = review.commits().get(finding.version());
      if (commit != null && !commit.user().isEmpty()) {
        conflict
            .put("user", commit.user())
            .put("changedAt", Documents.formatTime(commit.timeMillis()));
      }
    }
    return description;
  }

  private static void putConflict(ObjectNode target, MutationResult.Conflict conflict) {
    target.put("record", conflict.record());
    if (conflict.field() != null) {
      target.put("field", conflict.field());
    }
    if (conflict.rule() != null) {
      target.put("rule", conflict.rule()).put("check", conflict.check());
    }
  }

  private static String formatDetail(ReleaseResult.Conflicting refusal) {
    if (refusal.conflicts().isEmpty()) {
      return "review the group again: an earlier attempt of this call was refused, a purge has changed a write, or version is above the patient's version, "
          + refusal.version();
    }
    KeyConflict first = refusal.conflicts().getFirst();
    if (first.conflict().rule() != null) {
      return "held write %s violates %s of rule %s in record %s; review it at version %s, then discard or overwrite"
          .formatted(
              first.key(),
              first.conflict().check(),
              first.conflict().rule(),
              first.conflict().record(),
              refusal.version());
    }
    return "held write %s conflicts with a later change to record %s; review it at version %s, then discard, release or overwrite"
        .formatted(first.key(), first.conflict().record(), refusal.version());
  }
}
