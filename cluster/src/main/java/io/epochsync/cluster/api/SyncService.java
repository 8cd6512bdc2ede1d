package io.epochsync.cluster.api;

import io.epochsync.core.partition.WriteStatus;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.PullRequest;
import io.epochsync.protocol.TeamRoute;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls of tablets. Any thread may call them, with identifiers that are already validated.
 * Futures complete on the event loop and fail only with {@link ApiException}.
 */
public interface SyncService {

  /** How the frames of a pull reach the client, which decides how page sizes are estimated. */
  enum PageEncoding {
    /** The response is one page. */
    JSON,
    /** The response is a stream of pages. */
    BINARY,
    /** As {@link #BINARY}, and several states can share a frame. */
    BUNDLED,
    /** As {@link #BINARY}, in a former version, which gets removals and then a refusal. */
    OUTDATED
  }

  /** A write, and the records of which the tablet stores its text. */
  record WriteQuery(String patient, String key, String joinedRecords) {
    /** One string needs a tenth of the memory of a list of short IDs, which have no spaces. */
    private static final Pattern SEPARATOR = Pattern.compile(" ");

    public WriteQuery(String patient, String key, List<String> records) {
      this(patient, key, String.join(" ", records));
    }

    public Stream<String> streamRecords() {
      return joinedRecords.isEmpty() ? Stream.empty() : SEPARATOR.splitAsStream(joinedRecords);
    }
  }

  CompletableFuture<List<TeamRoute>> listTeams(Caller caller);

  /** Returns the deadline of a push that arrives now. */
  RequestDeadline createPushDeadline(BooleanSupplier isAbandoned);

  /** Returns one result for each mutation, in order. */
  CompletableFuture<List<MutationResult>> push(
      Caller caller, List<Mutation> mutations, RequestDeadline deadline);

  /** Returns one status for each write, in order. */
  CompletableFuture<List<WriteStatus>> readWriteStatuses(Caller caller, List<WriteQuery> writes);

  /**
   * Returns the patients of {@code writes} that are assigned to a team which {@code caller} may
   * use. That includes a patient whose handoff to such a team has not finished.
   */
  CompletableFuture<List<String>> listAccessiblePatients(Caller caller, List<WriteQuery> writes);

  /**
   * Starts {@code parse}, which must not block, when the node has capacity for a bulk push whose
   * request has {@code bodyBytes}. A parsed push is hundreds of objects that the collector would
   * copy while it waits. {@code parse} gets the deadline for {@link #push}, which keeps the
   * position in the queue.
   *
   * @param team probably that of the first mutation. It only affects scheduling, and whether the
   *     node sends the push to its leader.
   */
  <T> CompletableFuture<T> admitBulkPush(
      Caller caller,
      @Nullable String team,
      int bodyBytes,
      RequestDeadline deadline,
      Function<RequestDeadline, CompletableFuture<T>> parse);

  /** Sends {@link GatedResponse.Frames} to {@code channel}, or fails it. */
  void pull(Caller caller, PullRequest request, PageEncoding encoding, ResponseChannel channel);
}
