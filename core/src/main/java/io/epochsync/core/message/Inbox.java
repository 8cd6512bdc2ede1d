package io.epochsync.core.message;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns the fragments of one source's {@link Outbox} into messages, each exactly once. */
public final class Inbox extends Persistent {
  private static final RecordCodec<Row> ROW_CODEC = RecordCodec.of(Row.class);
  private static final byte[] MIRROR_PREFIX =
      RecordCodec.writeTag(
              RecordCodec.getVariantTag(Message.Mirror.class), new ByteWriter().writeBoolean(true))
          .toByteArray();

  private final int source;
  private final CachedStore store;
  private long appliedSequence;
  private long reportSequence;
  private @Nullable PartialMessage partialMessage;

  /**
   * The stored form of an inbox.
   *
   * @param partialMessage what the releases up to 0.3.0 stored instead of fragments
   * @param fragmentCount the size of the {@link PartialMessage}, or null if there is none
   */
  private record Row(
      int source, long appliedSequence, byte[] partialMessage, @Nullable Integer fragmentCount) {}

  public Inbox(int source, CachedStore store) {
    this.source = source;
    this.store = store;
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
          inbox.loadPartialMessage(row);
        });
  }

  /**
   * Returns whether each of {@code fragments} looks like a whole {@link Message.Mirror}. It is only
   * a hint, because the last fragment of a large message can start with any bytes.
   */
  public static boolean hasOnlyMirroredWrites(List<byte[]> fragments) {
    for (byte[] fragment : fragments) {
      if (!Arrays.equals(
          fragment,
          0,
          Math.min(fragment.length, MIRROR_PREFIX.length),
          MIRROR_PREFIX,
          0,
          MIRROR_PREFIX.length)) {
        return false;
      }
    }
    return true;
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
    if (decodedCount > 0 && partialMessage != null) {
      partialMessage.deleteFragments();
      partialMessage = null;
    }
    List<byte[]> remaining = newFragments.subList(decodedCount, newFragments.size());
    boolean hasStopped =
        remaining.stream().anyMatch(fragment -> new ByteReader(fragment).readBoolean());
    if (!hasStopped && !remaining.isEmpty()) {
      if (partialMessage == null) {
        partialMessage = new PartialMessage(source, store, appliedSequence + decodedCount + 1, 0);
      }
      remaining.forEach(partialMessage::addFragment);
    }
    appliedSequence += hasStopped ? decodedCount : newFragments.size();
    store.changes.markDirty(this);
    return appliedSequence;
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    Integer fragmentCount = null;
    if (partialMessage != null) {
      partialMessage.captureRows(checkpoint);
      fragmentCount = partialMessage.getFragmentCount();
    }
    checkpoint.putRow(
        Table.INBOX.createKey(source),
        ROW_CODEC,
        new Row(source, appliedSequence, new byte[0], fragmentCount));
  }

  private void loadPartialMessage(Row row) {
    if (row.fragmentCount != null) {
      partialMessage =
          new PartialMessage(
              source, store, appliedSequence - row.fragmentCount + 1, row.fragmentCount);
    } else if (row.partialMessage.length > 0) {
      partialMessage = new PartialMessage(source, store, appliedSequence, 0);
      partialMessage.addFragment(
          new ByteWriter(row.partialMessage.length + 1)
              .writeBoolean(false)
              .writeRaw(row.partialMessage)
              .getArray());
      store.changes.markDirty(this);
    }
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
        if (start == 0 && partialMessage != null) {
          List<byte[]> parts = partialMessage.readFragments();
          parts.addAll(fragments.subList(0, index + 1));
          reader = joinFragments(parts);
        } else if (index > start) {
          reader = joinFragments(fragments.subList(start, index + 1));
        }
        if (!handler.test(Message.CODEC.read(reader), index + 1)) {
          break;
        }
        start = index + 1;
      }
    }
    return start;
  }

  private static ByteReader joinFragments(List<byte[]> fragments) {
    ByteWriter message =
        new ByteWriter(fragments.stream().mapToInt(fragment -> fragment.length).sum());
    fragments.forEach(fragment -> message.writeRaw(fragment, 1, fragment.length - 1));
    return new ByteReader(message.getArray(), 0, message.size());
  }
}
