package io.epochsync.cluster.data.admin;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

  private final int limit;
  private final int partitionLimit;

  /** All items of one partition up to the position of {@code end}, or all if that is null. */
  record Part<T>(List<T> items, @Nullable T end) {
    static <T> Part<T> ofPrefix(List<T> items, boolean hasMore) {
      return new Part<>(items, hasMore ? items.getLast() : null);
    }
  }

  MergedListing(int requestedLimit, int partitionCount) {
    limit = Math.min(requestedLimit, MAX_ITEM_COUNT);
    partitionLimit = Math.min(limit, MIN_PARTITION_LIMIT + 2 * limit / partitionCount);
  }

  /** Returns how many items each partition returns at most. */
  int getPartitionLimit() {
    return partitionLimit;
  }

  /** Returns the first of {@code items}, until they count as {@code limit} items. */
  static <T> List<T> takeItems(Iterator<T> items, int limit, ToIntFunction<T> countRecords) {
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
