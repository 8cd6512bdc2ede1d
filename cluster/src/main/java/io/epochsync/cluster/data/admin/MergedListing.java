package io.epochsync.cluster.data.admin;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds one page of a list that is spread over all partitions. Each partition returns little more
 * than its share, so the work grows with the page and not with its product with the partition
 * count. If the items are spread unevenly, the page is shorter than the limit.
 */
final class MergedListing {
  private static final int MAX_ITEM_COUNT = 1_000;
  private static final int MIN_PARTITION_LIMIT = 16;

  /** An item counts once more for each this many record IDs in it. */
  private static final int RECORDS_PER_ITEM = 100;

  /** The parts of one page have about this many record IDs, and those of one more item. */
  private static final int MAX_PAGE_RECORD_COUNT = 32_000;

  private final int limit;
  private final int partitionCount;
  private final int partitionLimit;

  /** All items of one partition up to the position of {@code end}, or all if that is null. */
  record Part<T>(List<T> items, @Nullable T end) {
    static <T> Part<T> ofPrefix(List<T> items, boolean hasMore) {
      return new Part<>(items, hasMore ? items.getLast() : null);
    }
  }

  /**
   * How much one partition returns. Its part ends with the item that exceeds {@code recordCount}.
   *
   * @param keepsLastRecords whether that item keeps its record IDs
   */
  record PartLimit(int itemCount, int recordCount, boolean keepsLastRecords) {}

  /** The first items of a partition. If {@code isPartial}, the last one lacks its record IDs. */
  record Prefix<T>(List<T> items, boolean hasMore, boolean isPartial) {
    Part<T> toPart() {
      return Part.ofPrefix(items, hasMore);
    }
  }

  MergedListing(int requestedLimit, int partitionCount) {
    this.partitionCount = partitionCount;
    limit = Math.min(requestedLimit, MAX_ITEM_COUNT);
    partitionLimit = Math.min(limit, MIN_PARTITION_LIMIT + 2 * limit / partitionCount);
  }

  /** Returns how many items each partition returns at most. */
  int getPartitionLimit() {
    return partitionLimit;
  }

  /** Returns what a partition answers. It can claim more items although there is none. */
  static <T> Prefix<T> takePrefix(
      Iterator<T> items,
      PartLimit limit,
      ToIntFunction<T> countRecords,
      UnaryOperator<T> omitRecords) {
    List<T> taken = new ArrayList<>();
    for (int recordCount = 0; taken.size() < limit.itemCount && items.hasNext(); ) {
      T item = items.next();
      recordCount += countRecords.applyAsInt(item);
      if (recordCount > limit.recordCount) {
        taken.add(limit.keepsLastRecords ? item : omitRecords.apply(item));
        return new Prefix<>(taken, true, !limit.keepsLastRecords);
      }
      taken.add(item);
    }
    return new Prefix<>(taken, items.hasNext(), false);
  }

  /**
   * Returns the answer of each partition. One item can have megabytes of record IDs, so only the
   * partition whose part ends the page is asked for those of its last item.
   */
  <A, T> CompletableFuture<List<A>> readResponses(
      BiFunction<Integer, PartLimit, CompletableFuture<A>> read,
      Function<A, Prefix<T>> getPrefix,
      Comparator<T> order) {
    int recordCount = MAX_PAGE_RECORD_COUNT / partitionCount;
    return Futures.callAll(
            IntStream.range(0, partitionCount).boxed().toList(),
            partition -> read.apply(partition, new PartLimit(partitionLimit, recordCount, false)))
        .thenCompose(
            answers ->
                completeFirstEnd(
                    new ArrayList<>(answers),
                    partition ->
                        read.apply(partition, new PartLimit(partitionLimit, recordCount, true)),
                    getPrefix,
                    order));
  }

  private static <A, T> CompletableFuture<List<A>> completeFirstEnd(
      List<A> answers,
      IntFunction<CompletableFuture<A>> readWhole,
      Function<A, Prefix<T>> getPrefix,
      Comparator<T> order) {
    List<Prefix<T>> prefixes = answers.stream().map(getPrefix).toList();
    return IntStream.range(0, prefixes.size())
        .boxed()
        .filter(partition -> prefixes.get(partition).hasMore)
        .min(Comparator.comparing(partition -> prefixes.get(partition).items.getLast(), order))
        .filter(partition -> prefixes.get(partition).isPartial)
        .map(
            partition ->
                readWhole
                    .apply(partition)
                    .thenCompose(
                        answer -> {
                          answers.set(partition, answer);
                          return completeFirstEnd(answers, readWhole, getPrefix, order);
                        }))
        .orElseGet(() -> CompletableFuture.completedFuture(answers));
  }

  /** Returns the first of {@code items}, until they count as {@code limit} items. */
  private static <T> List<T> takeItems(
      Iterator<T> items, int limit, ToIntFunction<T> countRecords) {
    List<T> taken = new ArrayList<>();
    for (int weight = 0; weight < limit && items.hasNext(); ) {
      taken.add(items.next());
      weight += 1 + countRecords.applyAsInt(taken.getLast()) / RECORDS_PER_ITEM;
    }
    return taken;
  }

  /** Merges {@code parts}, up to the first item that could be missing from them. */
  <T> AdminService.Listing<T> mergeParts(
      List<Part<T>> parts,
      Comparator<T> order,
      ToIntFunction<T> countRecords,
      Function<T, String> formatPosition) {
    Optional<T> end = parts.stream().map(Part::end).filter(Objects::nonNull).min(order);
    Iterator<T> items =
        parts.stream()
            .flatMap(part -> part.items.stream())
            .filter(item -> end.isEmpty() || order.compare(item, end.get()) <= 0)
            .sorted(order)
            .iterator();
    List<T> page = takeItems(items, limit, countRecords);
    return new AdminService.Listing<>(
        page,
        items.hasNext()
            ? formatPosition.apply(page.getLast())
            : end.map(formatPosition).orElse(null));
  }

  /** Returns the groups of {@code after}, which must match {@code format}. */
  static MatchResult parsePosition(Pattern format, String after) {
    Matcher matcher = format.matcher(after);
    if (!matcher.matches()) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "after must be the next of an earlier response");
    }
    return matcher;
  }
}
