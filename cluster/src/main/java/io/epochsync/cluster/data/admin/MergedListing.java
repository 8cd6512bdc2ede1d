package io.epochsync.cluster.data.admin;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Builds one page of a list that is spread over all partitions. Each partition returns little more
 * than its share, so the work grows with the page and not with its product with the partition
 * count. If the items are spread unevenly, the page is shorter than the limit.
 */
final class MergedListing {
  private static final int MAX_ITEM_COUNT = 1_000;
  private static final int MIN_PARTITION_LIMIT = 16;

  private final int limit;
  private final int partitionLimit;

  MergedListing(int requestedLimit, int partitionCount) {
    limit = Math.min(requestedLimit, MAX_ITEM_COUNT);
    partitionLimit = Math.min(limit + 1, MIN_PARTITION_LIMIT + 2 * limit / partitionCount);
  }

  /** Returns how many items each partition returns at most. */
  int getPartitionLimit() {
    return partitionLimit;
  }

  /** Merges the sorted {@code answers}, up to the first item that could be missing from them. */
  <T> AdminService.Listing<T> mergeAnswers(
      List<List<T>> answers, Comparator<T> order, Function<T, String> formatPosition) {
    List<T> items = answers.stream().flatMap(List::stream).sorted(order).toList();
    int itemCount = limit;
    for (List<T> answer : answers) {
      if (answer.size() == partitionLimit) {
        itemCount = Math.min(itemCount, Collections.binarySearch(items, answer.getLast(), order));
      }
    }
    return AdminService.Listing.cut(items, itemCount, formatPosition);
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
