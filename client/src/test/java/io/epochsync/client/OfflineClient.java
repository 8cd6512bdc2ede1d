package io.epochsync.client;

import io.epochsync.client.replica.PageOutcome;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.Storage;
import io.epochsync.client.store.WriteEvent;
import io.epochsync.client.store.WriteStateMachine.DeletionCause;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Page;
import java.util.List;
import java.util.Random;

/** The parts of a client below its request loops, for tests that supply pages and results. */
final class OfflineClient implements AutoCloseable {
  static final String[] INDEXED_FIELDS = {"pulse", "dose", "note", "x"};

  final SyncContext context;
  final PatientReader reader;
  final QueryRunner queries;
  final WriteQueue queue;
  final PageProcessor processor;

  OfflineClient(Storage storage, ManualScheduler scheduler) {
    context =
        new SyncContext(
            ClientConfig.of(List.of("node-a"), () -> "token").withIndex("all", "", INDEXED_FIELDS),
            storage,
            new ClientRuntime(
                new ManualTransport(), scheduler, new Random(scheduler.getMonotonicMillis())));
    reader = new PatientReader(context);
    queries = new QueryRunner(context, reader);
    queue = new WriteQueue(context, reader);
    processor = new PageProcessor(context, queue, reader);
  }

  PageOutcome applyPage(String team, Page page) {
    return processor.processPage(
        team, context.store.getCursor(team), page, context.readRequestTime());
  }

  List<LocalWrite> listWrites() {
    return context.store.getWrites().listWrites();
  }

  /** Stops the timers and closes the storage, without completing a pending erasure. */
  @Override
  public void close() {
    context.isClosed = true;
    context.storage.close();
  }

  /** Deletes the rows of the queued or applied {@code writes}, and requests no erasure. */
  void deleteAsApplied(List<LocalWrite> writes) {
    WriteEvent answer =
        new WriteEvent.PushResponse(MutationResult.applied(1, false, List.of()), true);
    context.store.runUpdate(
        () ->
            writes.forEach(
                write ->
                    context
                        .store
                        .getWrites()
                        .deleteWrite(write.applyEvent(answer), DeletionCause.EXPIRY)));
  }
}
