package io.epochsync.bench.evidence;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;
import java.util.function.Function;

/** Requests and answers of the measured phases, as one process hands them to another. */
public record Evidence(
    List<AccessOutcome> accessOutcomes,
    List<SyncClaim> claims,
    List<WriteOutcome> writes,
    List<TeamEvidence> teams) {
  public static Evidence merge(List<Evidence> parts) {
    return new Evidence(
        concatenate(parts, Evidence::accessOutcomes),
        concatenate(parts, Evidence::claims),
        concatenate(parts, Evidence::writes),
        concatenate(parts, Evidence::teams));
  }

  public static Evidence decode(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    return new Evidence(
        reader.readList(
            input ->
                new AccessOutcome(input.readVarintAsInt(), input.readVarint(), input.readVarint())),
        reader.readList(
            input ->
                new SyncClaim(
                    input.readVarintAsInt(),
                    input.readVarint(),
                    input.readVarint(),
                    input.readVarint(),
                    input.readBoolean())),
        reader.readList(WriteOutcome::readFrom),
        reader.readList(TeamEvidence::readFrom));
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeList(
            accessOutcomes,
            (outcome, output) ->
                output
                    .writeVarint(outcome.operationId())
                    .writeVarint(outcome.sentMicros())
                    .writeVarint(outcome.acknowledgedMicros()))
        .writeList(
            claims,
            (claim, output) ->
                output
                    .writeVarint(claim.tablet())
                    .writeVarint(claim.startMicros())
                    .writeVarint(claim.pushedMicros())
                    .writeVarint(claim.endMicros())
                    .writeBoolean(claim.isCatchUp()))
        .writeList(writes, WriteOutcome::writeTo)
        .writeList(teams, TeamEvidence::writeTo)
        .toByteArray();
  }

  private static <T> List<T> concatenate(
      List<Evidence> parts, Function<Evidence, List<T>> component) {
    return parts.stream().map(component).flatMap(List::stream).toList();
  }
}
