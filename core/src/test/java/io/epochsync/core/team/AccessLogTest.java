package io.epochsync.core.team;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static io.epochsync.core.testing.TestReader.describeEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.memory.Payload;
import io.epochsync.core.page.PageScope;
import io.epochsync.core.store.Table;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.ChangeBlock;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class AccessLogTest {
  private static final Operation CHART = Operation.create("chart", Field.of("pulse", "60"));

  private final TestCluster cluster = new TestCluster();
  private final TestReplica replica = cluster.getLeader(NORTH);
  private final TestReader reader = cluster.createReader(NORTH);

  @BeforeEach
  void createPatient() {
    cluster.assignPatient("p1", NORTH);
    cluster.writeRecords(NORTH, "p1", CHART);
    reader.pullAll();
  }

  @Test
  void oldCursorGetsEveryRemovalFromStoredPages() {
    List<String> records = purgeRecords(5_000);
    restartReplica();
    reader.setPageBytes(8 << 20);

    assertThat(describeEvents(reader.pullAll()))
        .filteredOn(event -> event.startsWith("remove"))
        .isEqualTo(records.stream().map(record -> "remove p1/" + record).toList());
  }

  @Test
  void recentCursorsAndFeedFiltersReadNoPage() {
    PageScope oldScope = PageScope.ofPatient(cluster.getTeam(NORTH), null, "p1");
    cluster.assignPatient("p1", SOUTH);
    cluster.assignPatient("p2", NORTH);
    cluster.purgePatient("p2", listRecords(300).toArray(String[]::new));
    replica.writeCheckpoint();
    replica.trimCaches();
    assertThat(oldScope.isStillVisible()).isFalse();

    restartReplica();
    Team team = cluster.getTeam(NORTH);
    assertThat(team.getAccessLog().listRemovalsAfter(team.getAccessEpoch() - 50, 99)).hasSize(50);
    assertThat(selectFirstSegment().getRequiredStamp()).isGreaterThanOrEqualTo(2);
    assertThat(replica.getPartition().store.getBlockingLoadCount()).isZero();
  }

  @Test
  void indexFindsStoredAndUnstoredRemovals() {
    cluster.purgePatient("p1", "chart");
    assertThat(findEpoch()).isZero();
    restartReplica();
    cluster.assignPatient("p1", SOUTH);

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      assertThat(findEpoch("chart")).isEqualTo(2);
      assertThat(findEpoch("chart", "visit")).isEqualTo(3);
      assertThat(findEpoch()).isEqualTo(3);
      restartReplica();
    }
  }

  @Test
  void truncationDropsFeedRemovalsAndPlannedBlocks() {
    SharedBuild<Payload> planned = selectFirstSegment();
    cluster.purgePatient("p1");
    assertThat(readFeedRemovals()).hasSize(1);

    cluster.truncateFeed(NORTH);
    assertThat(planned.getRequiredStamp()).isEqualTo(2);
    assertThat(planned.createJob(null).work().apply(replica.getStore())).isNull();
    assertThat(readFeedRemovals()).isEmpty();
  }

  @Test
  void filterDropsEveryRecordOfARunOfPurges() {
    List<String> records = listRecords(4);
    records.forEach(record -> cluster.writeRecords(NORTH, "p1", Operation.create(record)));
    cluster.purgePatient("p1", records.get(0));
    SharedBuild.Job<Payload> earlyJob = selectFirstSegment().createJob(null);
    cluster.purgePatient("p1", records.get(1));
    assertThat(listVisibleRecords(earlyJob)).doesNotContain(records.get(0));

    restartReplica();
    cluster.purgePatient("p1", records.get(2));

    assertThat(listVisibleRecords(selectFirstSegment().createJob(null)))
        .containsExactly("chart", records.get(3));
    cluster.truncateFeed(NORTH);
    assertThat(readFeedRemovals()).isEmpty();
  }

  private List<String> listVisibleRecords(SharedBuild.Job<Payload> job) {
    return ChangeBlock.decode(job.work().apply(replica.getStore()).toArray(), 0).stream()
        .flatMap(change -> change.operations().listRecords().stream())
        .toList();
  }

  private SharedBuild<Payload> selectFirstSegment() {
    return cluster
        .getTeam(NORTH)
        .getFeed()
        .selectSegment(0, 0, 1 << 20, SizeEstimator.BINARY)
        .build();
  }

  private List<Removal> readFeedRemovals() {
    replica.writeCheckpoint();
    List<Removal> removals = new ArrayList<>();
    Table.FEED_REMOVAL.loadRows(replica.getStore(), AccessLog.CODEC, removals::add);
    return removals;
  }

  private long findEpoch(String... records) {
    RemovalIndex index = cluster.getTeam(NORTH).getAccessLog().getIndex();
    return index.createEpochSearch("p1", List.of(records)).apply(replica.getStore());
  }

  private List<String> purgeRecords(int count) {
    List<String> records = listRecords(count);
    cluster.purgePatient("p1", records.toArray(String[]::new));
    return records;
  }

  private static List<String> listRecords(int count) {
    return IntStream.range(0, count).mapToObj("r%05d"::formatted).toList();
  }

  private void restartReplica() {
    replica.writeCheckpoint();
    replica.reloadPartition();
  }
}
