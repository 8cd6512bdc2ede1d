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
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Turns the fragments of one source's {@link Outbox} into messages, each exactly once. */
public final class Inbox extends Persistent {
  private static final RecordCodec<Row> ROW_CODEC = RecordCodec.of(Row.class);

  private final int source;
  private final ChangeTracker changes;
  private long appliedSequence;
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
          inbox.partialMessage.writeRaw(row.partialMessage);
        });
  }

  public long getAppliedSequence() {
    return appliedSequence;
  }

  /**
   * Returns the messages that {@link #receive} would pass on, except those of several fragments.
   */
  public List<Message> peekMessages(long firstSequence, List<byte[]> fragments) {
    List<Message> messages = new ArrayList<>();
    boolean startsMessage = partialMessage.size() == 0;
    for (long index = appliedSequence + 1 - firstSequence;
        index >= 0 && index < fragments.size();
        index++) {
      ByteReader reader = new ByteReader(fragments.get((int) index));
      boolean endsMessage = reader.readBoolean();
      if (startsMessage && endsMessage) {
        messages.add(Message.CODEC.read(reader));
      }
      startsMessage = endsMessage;
    }
    return messages;
  }

  /** Applies the fragments that are next in sequence, and returns the last applied sequence. */
  public long receive(long firstSequence, List<byte[]> fragments, Consumer<Message> handler) {
    for (long index = appliedSequence + 1 - firstSequence;
        index >= 0 && index < fragments.size();
        index++) {
      byte[] fragment = fragments.get((int) index);
      ByteReader reader = new ByteReader(fragment);
      boolean endsMessage = reader.readBoolean();
      appliedSequence++;
      if (!endsMessage || partialMessage.size() > 0) {
        partialMessage.writeRaw(fragment, 1, fragment.length - 1);
        reader = new ByteReader(partialMessage.getArray(), 0, partialMessage.size());
      }
      if (endsMessage) {
        partialMessage = partialMessage.size() > 0 ? new ByteWriter(0) : partialMessage;
        handler.accept(Message.CODEC.read(reader));
      }
    }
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
}
