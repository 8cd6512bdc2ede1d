package io.epochsync.core.team;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Command;
import io.epochsync.core.memory.Payload;
import io.epochsync.core.model.Author;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Table;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.ChangeBlock;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The feed has four stored blocks, each committed after the previous one, and a tail. */
final class FeedSpanTest {
  private static final List<String> PATIENTS = List.of("first", "second", "kept", "other");
  private static final int BLOCK_CHANGES = 2048;
  private static final int SPAN_CHANGES = 4 * BLOCK_CHANGES;
  private static final int FEED_CHANGES = SPAN_CHANGES + 40;
  private static final int PATIENT_CHANGES = FEED_CHANGES / PATIENTS.size();

  private final TestCluster cluster = new TestCluster();
  private final TestReplica replica = cluster.getLeader(NORTH);
  private final TestReader reader = cluster.createReader(NORTH);

  /** The time before each block's first change. */
  private final List<Long> blockTimesMillis = new ArrayList<>();

  @BeforeEach
  void writeBlocks() {
    PATIENTS.forEach(patient -> cluster.assignPatient(patient, NORTH));
    reader.pullAll();
    for (int offset = 0; offset < FEED_CHANGES; offset++) {
      if (offset % BLOCK_CHANGES == 0) {
        blockTimesMillis.add(cluster.getTimeMillis());
        cluster.advanceTime(1_000);
      }
      cluster.writeRecords(
          NORTH,
          PATIENTS.get(offset % PATIENTS.size()),
          Operation.create(
              "r" + offset / PATIENTS.size() % 2, TestCluster.createField("note", "n" + offset)));
    }
    replica.writeCheckpoint();
  }

  @Test
  void spanReplacesItsBlocksInTheStore() {
    mergeBlocks();
    replica.reloadPartition();

    assertThat(countRows(Table.BLOCK)).isOne();
    assertThat(countRows(Table.BLOCK_HEADER)).isOne();
    Feed.Segment segment = selectSegment(BLOCK_CHANGES, 0);
    assertThat(segment.endOffset()).isEqualTo(SPAN_CHANGES);
    assertThat(segment.build().createJob(null).work().apply(replica.getStore()).toArray())
        .isEqualTo(replica.getStore().get(Table.BLOCK.createKey(NORTH.name(), 0)));
    assertThat(listOffsets(reader.pullAll())).isEqualTo(listRange(0, FEED_CHANGES));
  }

  @Test
  void spansAndUnreadBlocksFollowTheLastPulls() {
    recordPull("returning", blockTimesMillis.get(1));
    recordPull("current", blockTimesMillis.get(4));
    mergeBlocks();

    Feed.Segment segment = selectSegment(BLOCK_CHANGES, 0);
    assertThat(segment.startOffset()).isEqualTo(BLOCK_CHANGES);
    assertThat(segment.endOffset()).isEqualTo(SPAN_CHANGES);
    SealedBlocks blocks = getFeed().getSealedBlocks();
    assertThat(blocks.listUnreadBlocks(Long.MAX_VALUE)).containsExactly(segment.build());
    assertThat(blocks.listUnreadBlocks(blocks.estimateUnreadBytes() - 1)).isEmpty();

    recordPull("returning", blockTimesMillis.get(4));
    assertThat(cluster.getTeam(NORTH).updateUnreadBlocks().listUnreadBlocks(Long.MAX_VALUE))
        .isEmpty();
  }

  @Test
  void readersWhoCannotTakeTheSpanShareItsHalves() {
    mergeBlocks();

    Feed.Segment afterJoin = selectSegment(BLOCK_CHANGES + 9, 1);
    assertThat(decodeSegment(afterJoin)).isEqualTo(listRange(BLOCK_CHANGES, 2 * BLOCK_CHANGES));
    assertThat(selectSegment(BLOCK_CHANGES + 500, 7).build()).isEqualTo(afterJoin.build());
    assertThat(selectSegment(9, 9).startOffset()).as("at the join").isEqualTo(9);
    assertThat(selectSegment(SPAN_CHANGES - 200, 0).startOffset())
        .as("near the end")
        .isEqualTo(3 * BLOCK_CHANGES);

    reader.setPageBytes(16 << 10);
    assertThat(listOffsets(reader.pullAll())).isEqualTo(listRange(0, FEED_CHANGES));
  }

  @Test
  void spanIsFilteredForRemovalsBeforeDuringAndAfterItsMerge() {
    cluster.assignPatient("first", SOUTH);
    Checkpoint merge = captureMerge();
    cluster.assignPatient("second", SOUTH);
    merge.write(replica.getStore());
    merge.finish();
    assertThat(decodeSegment(selectSegment(0, 0))).hasSize(SPAN_CHANGES / 2);

    cluster.assignPatient("other", SOUTH);
    cluster.purgePatient("kept", "r1");
    replica.reloadPartition();
    assertThat(reader.pullAll())
        .filteredOn(Event.Change.class::isInstance)
        .map(Event.Change.class::cast)
        .hasSize(PATIENT_CHANGES + 1) // The purge is a change too.
        .allMatch(change -> change.patient().equals("kept"))
        .noneMatch(change -> change.operations().listRecords().contains("r1"));
  }

  @Test
  void mergeErasesOnlyCheckpointedRemovals() {
    recordPull("returning", blockTimesMillis.get(0));
    recordPull("later", blockTimesMillis.get(2));
    cluster.assignPatient("first", SOUTH);
    List<SealedBlocks.Merge> merges = cluster.getTeam(NORTH).planBlockMerges();
    runBatch(merges.getLast().captureBatch());
    replica.writeCheckpoint();
    runBatch(merges.getFirst().captureBatch());

    assertThat(readStoredBlock(0)).anyMatch(change -> change.patient().equals("first"));
    assertThat(readStoredBlock(2 * BLOCK_CHANGES))
        .isNotEmpty()
        .noneMatch(change -> change.patient().equals("first"));
  }

  @Test
  void jobsFromBeforeAMergeReadExactlyTheirBlocks() {
    TestReader.Pull pull = reader.startPull(replica);
    Feed.Range range = getFeed().selectRange(BLOCK_CHANGES);
    SharedBuild<Payload> planned = selectSegment(0, 0).build();

    mergeBlocks();

    assertThat(listOffsets(pull.finishPage().events())).isEqualTo(listRange(0, FEED_CHANGES));
    assertThat(listOffsets(range.reader().apply(replica.getStore())))
        .isEqualTo(listRange(BLOCK_CHANGES, 2 * BLOCK_CHANGES));
    assertThat(planned.createJob(null).work().apply(replica.getStore())).isNull();
  }

  @Test
  void truncationDuringAMergeKeepsTheLaterChanges() {
    Checkpoint merge = captureMerge();
    truncateFeed(BLOCK_CHANGES);
    runBatch(merge);
    replica.writeCheckpoint();
    replica.reloadPartition();

    assertThat(decodeSegment(selectSegment(BLOCK_CHANGES, 0)))
        .endsWith(SPAN_CHANGES - 1L)
        .contains((long) BLOCK_CHANGES);
  }

  @Test
  void spanBelowTheHorizonIsDeletedAfterItsMerge() {
    Checkpoint merge = captureMerge();
    truncateFeed(SPAN_CHANGES);
    runBatch(merge);
    replica.writeCheckpoint();

    assertThat(countRows(Table.BLOCK) + countRows(Table.BLOCK_HEADER)).isZero();
  }

  @Test
  void planOfATruncatedBlockIsDropped() {
    SealedBlocks.Merge merge = cluster.getTeam(NORTH).planBlockMerges().getFirst();
    truncateFeed(BLOCK_CHANGES);

    assertThat(merge.captureBatch()).isNull();
  }

  @Test
  void shortTailIsUncompressedUnlessARemovalCoversIt() {
    assertThat(selectSegment(SPAN_CHANGES, 0).rows().get().decode())
        .extracting(Event.Change::patient)
        .isSubsetOf(PATIENTS)
        .hasSize(FEED_CHANGES - SPAN_CHANGES);

    cluster.assignPatient("first", SOUTH);
    assertThat(selectSegment(SPAN_CHANGES, 0).rows()).isNull();
  }

  private void recordPull(String device, long timeMillis) {
    Author author = new Author(TestCluster.NURSE.user(), device);
    DeviceSync sync =
        new DeviceSync(NORTH.name(), author, DeviceSync.Kind.STARTED, 0, timeMillis, null, null);
    cluster.commitCommand(NORTH.partition(), new Command.RecordPulls(List.of(sync)));
  }

  private void truncateFeed(long offset) {
    cluster.commitCommand(NORTH.partition(), new Command.Truncate(NORTH.name(), offset));
  }

  private Checkpoint captureMerge() {
    return cluster.getTeam(NORTH).planBlockMerges().getFirst().captureBatch();
  }

  private void mergeBlocks() {
    cluster.getTeam(NORTH).planBlockMerges().forEach(merge -> runBatch(merge.captureBatch()));
  }

  private void runBatch(Checkpoint batch) {
    batch.write(replica.getStore());
    batch.finish();
  }

  private int countRows(Table table) {
    List<byte[]> keys = new ArrayList<>();
    replica.getStore().scanPrefix(table.getPrefix(), (key, _) -> keys.add(key));
    return keys.size();
  }

  private List<Event.Change> readStoredBlock(long offset) {
    return ChangeBlock.decode(
        replica.getStore().get(Table.BLOCK.createKey(NORTH.name(), offset)), 0);
  }

  private List<Long> decodeSegment(Feed.Segment segment) {
    Payload payload = segment.build().createJob(null).work().apply(replica.getStore());
    return listOffsets(ChangeBlock.decode(payload.toArray(), 0));
  }

  private static List<Long> listOffsets(List<? extends Event> events) {
    return events.stream().map(event -> ((Event.Change) event).offset()).toList();
  }

  private static List<Long> listRange(long startOffset, long endOffset) {
    return LongStream.range(startOffset, endOffset).boxed().toList();
  }

  private Feed.Segment selectSegment(long offset, long firstSkippableOffset) {
    return getFeed()
        .selectSegment(
            offset, firstSkippableOffset, Limits.DEFAULT_PAGE_BYTES, SizeEstimator.BINARY);
  }

  private Feed getFeed() {
    return cluster.getTeam(NORTH).getFeed();
  }
}
