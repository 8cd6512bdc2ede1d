package io.epochsync.core.partition;

import io.epochsync.core.command.Command;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.Cache;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.MissingRowException;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * For each entry, 32 bits of a hash of the log up to it. A leader that is resumed from a memory
 * snapshot reuses its term, its indexes and possibly its times, so only this separates its entries
 * from the lost ones. No input derives from a field value, because a purge could not erase it. The
 * inputs are part of the storage format. Owned by the state thread.
 */
final class LogFingerprints extends Persistent {
  static final int PAGE_ENTRY_COUNT = 256;

  /** 134 million entries, or 512 MiB. The {@link CommitClock} still checks older positions. */
  private static final long RETAINED_PAGE_COUNT = 1 << 19;

  private static final int PAGE_BYTES = PAGE_ENTRY_COUNT * Integer.BYTES;
  private static final int PAGE_OVERHEAD_BYTES = 200;
  private static final RecordCodec<Head> HEAD_CODEC = RecordCodec.of(Head.class);

  private final CachedStore store;
  private final Hashes hashes;

  /** The pages that are cached, and all from {@link #unstoredPageNumber} on. */
  private final Map<Long, Page> pagesByNumber = new HashMap<>();

  /** 0 before the first entry of feature level 4. */
  private long firstIndex;

  private long lastIndex;
  private long hash;

  /** The first page that no checkpoint has captured in full. */
  private long unstoredPageNumber;

  private record Head(long firstIndex, long lastIndex, long hash) {}

  private record PageKey(LogFingerprints owner, long number) {}

  private final class Page extends Cache.Item {
    private final long number;
    private final ByteBuffer fingerprints;

    Page(long number, byte[] bytes) {
      super(LogFingerprints.this.store, LogFingerprints.this.store.caches.pages());
      this.number = number;
      fingerprints = ByteBuffer.wrap(bytes);
    }

    /** Requires that the store has the whole page. */
    void allowEviction() {
      chargeBytes(PAGE_BYTES + PAGE_OVERHEAD_BYTES);
    }

    @Override
    protected void shrink(boolean wasRecentlyUsed) {
      if (!wasRecentlyUsed) {
        pagesByNumber.remove(number);
        chargeBytes(0);
      }
    }
  }

  LogFingerprints(CachedStore store, Hashes hashes) {
    this.store = store;
    this.hashes = hashes;
  }

  void load(Store rows) {
    Table.FINGERPRINT_HEAD.loadRows(
        rows,
        HEAD_CODEC,
        head -> {
          firstIndex = head.firstIndex;
          lastIndex = head.lastIndex;
          hash = head.hash;
        });
    if (firstIndex > 0) {
      unstoredPageNumber = lastIndex / PAGE_ENTRY_COUNT;
      pagesByNumber.put(
          unstoredPageNumber, new Page(unstoredPageNumber, readPage(rows, unstoredPageNumber)));
    }
  }

  /** Returns the fingerprint of the last entry, or null before the first one. */
  @Nullable Long findLastFingerprint() {
    return firstIndex == 0 ? null : Integer.toUnsignedLong((int) hash);
  }

  /** A null {@code entry}, which is one of the consensus layer, repeats the last fingerprint. */
  void recordEntry(long index, @Nullable LogEntry entry) {
    if (firstIndex == 0) {
      if (entry == null || entry.featureLevel() < FeatureLevel.ATOMIC_CALLS) {
        return;
      }
      firstIndex = index;
      unstoredPageNumber = index / PAGE_ENTRY_COUNT;
    }
    if (entry != null) {
      addNumber(entry.timeMillis());
      entry.commands().forEach(this::addCommand);
    }
    lastIndex = index;
    pagesByNumber
        .computeIfAbsent(index / PAGE_ENTRY_COUNT, number -> new Page(number, new byte[PAGE_BYTES]))
        .fingerprints
        .putInt(getOffset(index), (int) hash);
    store.changes.markDirty(this);
  }

  /** Returns false only if the entry at {@code index} has another fingerprint. It can miss. */
  boolean isPossibleFingerprint(long index, long fingerprint) {
    long number = index / PAGE_ENTRY_COUNT;
    if (firstIndex == 0 || index < firstIndex || index > lastIndex) {
      return false;
    }
    if (!isRetained(number)) {
      return true;
    }
    if (!pagesByNumber.containsKey(number)) {
      store.handleMiss(createLoad(number));
    }
    Page page = Objects.requireNonNull(pagesByNumber.get(number));
    page.markUsed();
    return Integer.toUnsignedLong(page.fingerprints.getInt(getOffset(index))) == fingerprint;
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    long openPageNumber = lastIndex / PAGE_ENTRY_COUNT;
    for (long number = unstoredPageNumber; number <= openPageNumber; number++) {
      Page page = Objects.requireNonNull(pagesByNumber.get(number));
      byte[] key = Table.FINGERPRINT_PAGE.createKey(number);
      byte[] bytes = page.fingerprints.array().clone();
      checkpoint.addStep((_, batch) -> batch.put(key, bytes));
      if (number < openPageNumber) {
        checkpoint.addCompletion(page::allowEviction);
        if (number >= RETAINED_PAGE_COUNT) {
          checkpoint.deleteRow(Table.FINGERPRINT_PAGE.createKey(number - RETAINED_PAGE_COUNT));
        }
      }
    }
    unstoredPageNumber = openPageNumber;
    checkpoint.putRow(
        Table.FINGERPRINT_HEAD.getPrefix(), HEAD_CODEC, new Head(firstIndex, lastIndex, hash));
  }

  /** Adds what tells the commands of two histories apart, if they have the same millisecond. */
  private void addCommand(Command command) {
    switch (command) {
      case Command.EncodedPush push -> {
        addNumber(hashes.hashAuthor(push.author()));
        for (long patientHash : push.writes().hashPatients(hashes)) {
          addNumber(patientHash);
        }
      }
      case Command.Push push ->
          push.mutations().forEach(mutation -> addNumber(hashes.hashText(mutation.key())));
      case Command.Deliver deliver ->
          addNumber(hashes.hashPair(deliver.source(), deliver.firstSequence()));
      case Command.SubmitCall call -> addNumber(call.submit().request().id());
      case Command.Submit submit -> addNumber(submit.request().id());
      case Command.DecidedReview decided -> addNumber(decided.review().callId());
      default -> addNumber(0);
    }
  }

  private void addNumber(long number) {
    hash = hashes.hashPair(hash, number) & Long.MAX_VALUE;
  }

  private Prefetch.Load createLoad(long number) {
    return new Prefetch.Load(
        new PageKey(this, number),
        PAGE_BYTES,
        /* isContent= */ false,
        rows -> {
          byte[] bytes = readPage(rows, number);
          return () -> {
            Page page = pagesByNumber.computeIfAbsent(number, _ -> new Page(number, bytes));
            page.allowEviction();
            return page;
          };
        });
  }

  private byte[] readPage(Store rows, long number) {
    byte[] bytes = rows.get(Table.FINGERPRINT_PAGE.createKey(number));
    if (bytes == null) {
      throw new MissingRowException(
          "the log's fingerprints lack page " + number,
          () -> isRetained(number) && !store.isReplaced());
    }
    return bytes;
  }

  private boolean isRetained(long pageNumber) {
    return pageNumber >= lastIndex / PAGE_ENTRY_COUNT - RETAINED_PAGE_COUNT;
  }

  private static int getOffset(long index) {
    return (int) (index % PAGE_ENTRY_COUNT) * Integer.BYTES;
  }
}
