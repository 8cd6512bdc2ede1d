package io.epochsync.server.json;

import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.PushCodec;
import io.epochsync.protocol.PushReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An encoding of a push and of its response. */
public enum PushFormat {
  JSON("application/json", 1),
  BINARY(PushCodec.MEDIA_TYPE, 3);

  private static final Pattern TEAM_MEMBER = Pattern.compile("\"team\"\\s*:\\s*\"([^\"]+)\"");
  private static final int MAX_SEARCHED_BYTES = 4 << 10;

  /** Each conflict repeats its record's ID, so the list can be 20 times as large as the push. */
  private static final int MAX_FIELD_CONFLICTS = 50_000;

  private final String mediaType;

  /** Ordinary mutations take about this many times as many bytes in JSON. */
  private final int jsonSizeFactor;

  PushFormat(String mediaType, int jsonSizeFactor) {
    this.mediaType = mediaType;
    this.jsonSizeFactor = jsonSizeFactor;
  }

  /** Returns the format of a body with the header {@code contentType}. */
  public static PushFormat select(String contentType) {
    return contentType.regionMatches(
            true, 0, PushCodec.MEDIA_TYPE, 0, PushCodec.MEDIA_TYPE.length())
        ? BINARY
        : JSON;
  }

  public String getMediaType() {
    return mediaType;
  }

  /** Returns about the size of {@code body} in JSON, by which a push is admitted. */
  public int estimateJsonBytes(byte[] body) {
    return jsonSizeFactor * body.length;
  }

  /** Returns the first team that {@code body} appears to name, without parsing its mutations. */
  public @Nullable String guessFirstTeam(byte[] body) {
    if (this == BINARY) {
      try {
        return new PushReader(body).getTeams().stream().findFirst().orElse(null);
      } catch (MalformedDataException _) {
        return null; // The parser reports it.
      }
    }
    Matcher matcher =
        TEAM_MEMBER.matcher(
            new String(
                body, 0, Math.min(body.length, MAX_SEARCHED_BYTES), StandardCharsets.ISO_8859_1));
    return matcher.find() ? matcher.group(1) : null;
  }

  /** Returns the push, or throws {@link ApiException} if the whole request is refused. */
  public Push parse(byte[] body) {
    return parseIfShort(body, Limits.MAX_MUTATIONS_PER_PUSH)
        .orElseThrow(() -> PushBuilder.createCountError("mutations"));
  }

  /** As {@link #parse}, but returns empty if the push has more than {@code maxMutations}. */
  public Optional<Push> parseIfShort(byte[] body, int maxMutations) {
    return this == JSON
        ? PushParser.parseIfShort(body, maxMutations)
        : BinaryPushParser.parseIfShort(body, maxMutations);
  }

  /** Returns the response body, given one result for each valid mutation of {@code push}. */
  public byte[] encodeResults(Push push, List<MutationResult> results) {
    List<MutationResult> allResults = push.addRejections(limitConflicts(results));
    return this == JSON
        ? push.encodeJsonResults(allResults)
        : PushCodec.encodeResults(
            push.entries().isEmpty() ? "" : push.entries().getFirst().key(), allResults);
  }

  /** From the result that exceeds {@link #MAX_FIELD_CONFLICTS} on, conflicts name only records. */
  private static List<MutationResult> limitConflicts(List<MutationResult> results) {
    List<MutationResult> limited = new ArrayList<>(results.size());
    long conflictCount = 0;
    for (MutationResult result : results) {
      conflictCount += result.conflicts().size();
      limited.add(
          conflictCount <= MAX_FIELD_CONFLICTS
              ? result
              : new MutationResult(
                  result.status(),
                  result.reason(),
                  result.version(),
                  result.duplicate(),
                  result.conflicts().stream()
                      .map(conflict -> new MutationResult.Conflict(conflict.record(), null))
                      .distinct()
                      .toList(),
                  result.detail(),
                  result.purgedRecords()));
    }
    return limited;
  }
}
