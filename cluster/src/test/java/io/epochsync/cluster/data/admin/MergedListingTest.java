package io.epochsync.cluster.data.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminService;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class MergedListingTest {
  private static final int PARTITION_COUNT = 8;

  @Test
  void pagesListEveryItemOnceHoweverTheItemsAreSpread() {
    List<Integer> expected = IntStream.range(0, 3_000).boxed().toList();
    for (int runLength : List.of(1, 7, 300, 3_000)) {
      for (int limit : List.of(1, 17, 100, 10_000)) {
        List<Integer> actual = new ArrayList<>();
        for (String after = "-1"; after != null; ) {
          var page =
              readPage(
                  expected.subList(Integer.parseInt(after) + 1, expected.size()), runLength, limit);
          assertThat(page.items()).hasSizeBetween(1, limit);
          actual.addAll(page.items());
          after = page.next();
        }
        assertThat(actual).isEqualTo(expected);
      }
    }
  }

  @Test
  void pageEndsEarlyAfterLargeItemsOrAnUnfinishedScan() {
    MergedListing listing = new MergedListing(1_000, 2);
    var complete = new MergedListing.Part<>(IntStream.range(100, 200).boxed().toList(), null);
    var unfinished = new MergedListing.Part<>(List.of(), 50);

    assertThat(
            listing
                .mergeParts(List.of(complete), Integer::compare, _ -> 10_000, String::valueOf)
                .next())
        .isEqualTo("109");
    assertThat(
            listing.mergeParts(
                List.of(complete, unfinished), Integer::compare, _ -> 0, String::valueOf))
        .isEqualTo(new AdminService.Listing<>(List.of(), "50"));
  }

  @Test
  void onlyThePartThatEndsThePageHasTheRecordsOfALargeItem() {
    record Item(int position, int recordCount) {}
    MergedListing listing = new MergedListing(1_000, PARTITION_COUNT);
    Comparator<Item> order = Comparator.comparingInt(Item::position);

    List<MergedListing.Prefix<Item>> answers =
        listing
            .<MergedListing.Prefix<Item>, Item>readResponses(
                (partition, limit) ->
                    CompletableFuture.completedFuture(
                        MergedListing.takePrefix(
                            List.of(new Item(partition, 1), new Item(100 - partition, 10_000))
                                .iterator(),
                            limit,
                            Item::recordCount,
                            item -> new Item(item.position(), 0))),
                prefix -> prefix,
                order)
            .join();
    var page =
        listing.mergeParts(
            answers.stream().map(MergedListing.Prefix::toPart).toList(),
            order,
            Item::recordCount,
            item -> String.valueOf(item.position()));

    assertThat(
            answers.stream()
                .flatMap(prefix -> prefix.items().stream())
                .mapToInt(Item::recordCount)
                .sum())
        .isEqualTo(10_000 + PARTITION_COUNT);
    assertThat(page.items()).hasSize(PARTITION_COUNT + 1).endsWith(new Item(93, 10_000));
    assertThat(page.next()).isEqualTo("93");
  }

  /** Consecutive runs of {@code runLength} items lie in the same partition. */
  private static AdminService.Listing<Integer> readPage(
      List<Integer> items, int runLength, int limit) {
    MergedListing listing = new MergedListing(limit, PARTITION_COUNT);
    List<MergedListing.Part<Integer>> parts =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(
                partition ->
                    items.stream()
                        .filter(item -> item / runLength % PARTITION_COUNT == partition)
                        .limit(listing.getPartitionLimit())
                        .toList())
            .map(
                part ->
                    MergedListing.Part.ofPrefix(
                        part,
                        part.size() == listing.getPartitionLimit()
                            && !part.contains(items.getLast())))
            .toList();
    return listing.mergeParts(parts, Comparator.naturalOrder(), _ -> 0, String::valueOf);
  }
}
