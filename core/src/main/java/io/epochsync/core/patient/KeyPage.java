package io.epochsync.core.patient;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Compression;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The outcomes of the applied keys from {@code firstKey} up to that of the next page. */
final class KeyPage implements ContentPage {
  private static final int TYPICAL_BYTES = ContentSizes.DEFAULT.getKeyPageBytes();

  final PackedKey firstKey;
  final long id;

  /** The latest expiry among the keys that have one, or {@code Long.MAX_VALUE} if none has. */
  final long expiryMillis;

  private @Nullable List<KeyOutcome> outcomes;

  private KeyPage(PackedKey firstKey, long id, long expiryMillis) {
    this.firstKey = firstKey;
    this.id = id;
    this.expiryMillis = expiryMillis;
  }

  /** Adds a page with {@code outcomes}, which are in key order, to {@code changes}. */
  static KeyPage create(List<KeyOutcome> outcomes, PageChanges changes) {
    CompactWriter section = new CompactWriter(new ByteWriter(2 * TYPICAL_BYTES));
    KeyOutcome.writeList(outcomes, section);
    ByteWriter row = new ByteWriter();
    Compression.writeSection(section.output, row);
    PackedKey firstKey = outcomes.getFirst().key();
    return new KeyPage(
        firstKey,
        changes.addPage("keys from " + firstKey, row.toByteArray()),
        outcomes.stream()
            .mapToLong(KeyOutcome::getExpiryMillis)
            .filter(millis -> millis != Long.MAX_VALUE)
            .max()
            .orElse(Long.MAX_VALUE));
  }

  static KeyPage readHeader(CompactReader reader) {
    return new KeyPage(reader.readKey(), reader.input.readLong(), reader.readTime());
  }

  void writeHeader(CompactWriter writer) {
    writer.writeKey(firstKey);
    writer.output.writeLong(id);
    writer.writeTime(expiryMillis);
  }

  @Override
  public boolean isLoaded() {
    return outcomes != null;
  }

  /** Returns the outcomes of a loaded page in key order. */
  List<KeyOutcome> getOutcomes() {
    return Objects.requireNonNull(outcomes, "the key page is not loaded");
  }

  List<KeyOutcome> readOutcomes(RowReader rows) {
    byte[] section = Compression.readSection(new ByteReader(rows.readRow(id)), Integer.MAX_VALUE);
    return KeyOutcome.readList(new CompactReader(new ByteReader(section)));
  }

  @Nullable KeyOutcome findOutcome(PackedKey key) {
    KeyOutcome probe =
        new KeyOutcome(key, null, 0, 0, new long[0], JournalEntry.NO_CONFLICTS, false, 0, 0);
    int index =
        Collections.binarySearch(getOutcomes(), probe, Comparator.comparing(KeyOutcome::key));
    return index < 0 ? null : getOutcomes().get(index);
  }

  @Override
  public Function<RowReader, Runnable> createLoad() {
    return rows -> {
      List<KeyOutcome> decoded = readOutcomes(rows);
      return () -> outcomes = decoded;
    };
  }

  @Override
  public boolean unload() {
    outcomes = null;
    return true;
  }

  @Override
  public long estimateBytes() {
    return 5L * TYPICAL_BYTES;
  }
}
