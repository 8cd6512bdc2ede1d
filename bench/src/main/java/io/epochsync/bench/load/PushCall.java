package io.epochsync.bench.load;

import io.epochsync.bench.evidence.WriteOutcome;
import io.epochsync.bench.net.ConnectionPool;
import io.epochsync.bench.net.Request;
import io.epochsync.bench.net.Response;
import io.epochsync.bench.plan.PlannedWrite;
import io.epochsync.bench.plan.Seeds;
import io.epochsync.bench.report.Metrics;
import io.epochsync.client.wire.Problem;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.PushCodec;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends one push, and then those of its mutations that got {@code retry}, until all have a final
 * answer.
 */
final class PushCall implements Call {
  private static final Problem RETRY =
      new Problem(503, "retry", "a mutation has the status retry", List.of(), 0);
  private static final int MAX_DUPLICATE_DELAY_MICROS = 5_000_000;

  private final Push push;
  private final String token;
  private final long sentMicros;
  private final BiConsumer<PlannedWrite, WriteOutcome> outcomeConsumer;
  private int[] pendingIndexes;
  private int attemptCount;

  private PushCall(
      LoadContext context, Push push, BiConsumer<PlannedWrite, WriteOutcome> outcomeConsumer) {
    this.push = push;
    this.outcomeConsumer = outcomeConsumer;
    token = context.getToken(push.writes().getFirst().author());
    sentMicros = context.clock.getMicros();
    pendingIndexes = IntStream.range(0, push.writes().size()).toArray();
  }

  /** Sends {@code push} to its team's leader, and returns the time of its last answer. */
  static long sendPush(
      LoadContext context,
      ConnectionPool pool,
      Push push,
      BiConsumer<PlannedWrite, WriteOutcome> outcomeConsumer) {
    return context
        .sendCall(
            pool,
            context.getReplicas(push.writes().getFirst().team()),
            new PushCall(context, push, outcomeConsumer))
        .receivedMicros();
  }

  /**
   * Sends a queued or live push, and any planned duplicate of it, and records the answers as
   * evidence.
   */
  static long sendMeasuredPush(LoadContext context, ConnectionPool pool, Push push) {
    BiConsumer<PlannedWrite, WriteOutcome> recordOutcome =
        (_, outcome) -> context.recorder.recordWrite(outcome);
    Runnable sendDuplicate =
        () -> {
          context.tally.addCount(Metrics.DUPLICATE_PUSHES, 1);
          sendPush(context, pool, push, recordOutcome);
        };
    SplittableRandom random =
        Seeds.createRandom(
            context.workload.seed(),
            Seeds.Purpose.DUPLICATE,
            push.writes().getFirst().write().id());
    boolean isDuplicated = random.nextDouble() < context.workload.duplicatePushFraction();
    boolean isConcurrent = random.nextBoolean();
    if (isDuplicated && isConcurrent) {
      context.tasks.startTask(sendDuplicate);
    }
    long answeredMicros = sendPush(context, pool, push, recordOutcome);
    if (isDuplicated && !isConcurrent) {
      context.tasks.scheduleTask(
          answeredMicros + random.nextInt(MAX_DUPLICATE_DELAY_MICROS), sendDuplicate);
    }
    return answeredMicros;
  }

  @Override
  public Request startAttempt() {
    attemptCount++;
    return Request.createPush(
        token,
        pendingIndexes.length == push.mutations().size()
            ? push.body()
            : PushCodec.encodePush(
                Arrays.stream(pendingIndexes).mapToObj(push.mutations()::get).toList()));
  }

  @Override
  public @Nullable Problem finishAttempt(Response response) {
    if (response.problem() != null) {
      return response.problem();
    }
    List<MutationResult> results =
        PushCodec.decodeResults(
            response.body(), push.mutations().get(pendingIndexes[0]).key(), pendingIndexes.length);
    int retryCount = 0;
    for (int position = 0; position < results.size(); position++) {
      MutationResult result = results.get(position);
      if (result.status() == MutationResult.Status.RETRY) {
        pendingIndexes[retryCount++] = pendingIndexes[position];
      } else {
        PlannedWrite planned = push.writes().get(pendingIndexes[position]);
        outcomeConsumer.accept(
            planned,
            new WriteOutcome(
                planned.write(),
                planned.author(),
                planned.baseVersion(),
                sentMicros,
                response.receivedMicros(),
                result.reason(),
                Math.clamp(result.version(), 0, Integer.MAX_VALUE),
                result.duplicate(),
                attemptCount > 1));
      }
    }
    pendingIndexes = Arrays.copyOf(pendingIndexes, retryCount);
    return retryCount == 0 ? null : RETRY;
  }
}
