package io.epochsync.core.message;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** Turns the fragments of one source's {@link Outbox} into messages, each exactly once. */
public final class Inbox extends Persistent {
  private static final RecordCodec<Row> ROW_CODEC = RecordCodec.of(Row.class);

  private final int source;
  private final ChangeTracker changes;
  private long appliedSequence;
  private long reportSequence;
  private ByteWriter partialMessage = new ByteWriter(0);

  private record Row(int source, long appliedSequence, byte[] partialMessage) {}

  public Inbox(int source, ChangeTracker changes) {
    this.source = source;
    this.changes = changes;
  }

  /** Loads each stored inbox into the object that {@code inboxes} returns for its source. */
  public static void loadInboxes(Store store, IntFunction<Inbox> inboxes) {
    Table.INBOX.loadRows(
        store,
        ROW_CODEC,
        row -> {
          Inbox inbox = inboxes.apply(row.source);
          inbox.appliedSequence = row.appliedSequence;
          inbox.reportSequence = row.appliedSequence;
          inbox.partialMessage.writeRaw(row.partialMessage);
        });
  }

  public long getAppliedSequence() {
    return appliedSequence;
  }

  /**
   * Returns an upper bound for the sequence of the last {@link Message.Report}. It is not stored,
   * so it can differ between replicas.
   */
  public long getReportSequence() {
    return reportSequence;
  }

  /** Returns the messages that {@link #receive} would pass on. */
  public List<Message> peekMessages(long firstSequence, List<byte[]> fragments) {
    List<Message> messages = new ArrayList<>();
    decodeMessages(
        selectNewFragments(firstSequence, fragments), (message, _) -> messages.add(message));
    return messages;
  }

  /**
   * Applies the fragments that are next in sequence, up to the first message for which {@code
   * handler} returns false. Returns the last applied sequence.
   */
  public long receive(long firstSequence, List<byte[]> fragments, Predicate<Message> handler) {
    List<byte[]> newFragments = selectNewFragments(firstSequence, fragments);
    int decodedCount =
        decodeMessages(
            newFragments,
            (message, fragmentCount) -> {
              if (message instanceof Message.Report) {
                reportSequence = appliedSequence + fragmentCount;
              }
              return handler.test(message);
            });
    if (decodedCount > 0 && partialMessage.size() > 0) {
      partialMessage = new ByteWriter(0);
    }
    List<byte[]> remaining = newFragments.subList(decodedCount, newFragments.size());
    boolean hasStopped =
        remaining.stream().anyMatch(fragment -> new ByteReader(fragment).readBoolean());
    if (!hasStopped) {
      appendFragments(remaining, partialMessage);
    }
    appliedSequence += hasStopped ? decodedCount : newFragments.size();
    changes.markDirty(this);
    return appliedSequence;
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    checkpoint.putRow(
        Table.INBOX.createKey(source),
        ROW_CODEC,
        new Row(source, appliedSequence, partialMessage.toByteArray()));
  }

  private List<byte[]> selectNewFragments(long firstSequence, List<byte[]> fragments) {
    long start = appliedSequence + 1 - firstSequence;
    return start < 0 || start > fragments.size()
        ? List.of()
        : fragments.subList((int) start, fragments.size());
  }

  /**
   * Returns the number of {@code fragments} that belong to the messages that {@code handler} has
   * accepted. It gets each message with the number of fragments up to its end.
   */
  private int decodeMessages(List<byte[]> fragments, BiPredicate<Message, Integer> handler) {
    int start = 0;
    for (int index = 0; index < fragments.size(); index++) {
      ByteReader reader = new ByteReader(fragments.get(index));
      boolean endsMessage = reader.readBoolean();
      if (endsMessage) {
        int partialBytes = start == 0 ? partialMessage.size() : 0;
        if (index > start || partialBytes > 0) {
          List<byte[]> parts = fragments.subList(start, index + 1);
          ByteWriter message =
              new ByteWriter(partialBytes + parts.stream().mapToInt(part -> part.length).sum())
                  .writeRaw(partialMessage.getArray(), 0, partialBytes);
          appendFragments(parts, message);
          reader = new ByteReader(message.getArray(), 0, message.size());
        }
        if (!handler.test(Message.CODEC.read(reader), index + 1)) {
          break;
        }
        start = index + 1;
      }
    }
    return start;
  }

  private static void appendFragments(List<byte[]> fragments, ByteWriter message) {
    fragments.forEach(fragment -> message.writeRaw(fragment, 1, fragment.length - 1));
  }
}
