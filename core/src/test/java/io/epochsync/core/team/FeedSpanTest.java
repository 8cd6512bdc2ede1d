package io.epochsync.core.team;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Command;
import io.epochsync.core.memory.Payload;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.ChangeBlock;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The feed has one span of four blocks, and a tail. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class FeedSpanTest {
  private static final List<String> PATIENTS = List.of("first", "second", "kept");
  private static final int BLOCK_CHANGES = 2048;
  private static final int SPAN_CHANGES = 4 * BLOCK_CHANGES;
  private static final int PATIENT_CHANGES = SPAN_CHANGES / PATIENTS.size() + 10;

  private final TestCluster cluster = new TestCluster();
  private final TestReplica replica = cluster.getLeader(NORTH);
  private final TestReader reader = cluster.createReader(NORTH);

  @Parameter boolean areBlocksStored;

  @BeforeEach
  void writeBlocks() {
    PATIENTS.forEach(patient -> cluster.assignPatient(patient, NORTH));
    reader.pullAll();
    for (int index = 0; index < PATIENT_CHANGES; index++) {
      for (String patient : PATIENTS) {
        cluster.writeRecords(
            NORTH,
            patient,
            Operation.create("r" + index % 2, TestCluster.createField("note", "n" + index)));
      }
    }
    if (areBlocksStored) {
      replica.writeCheckpoint();
    }
  }

  @Test
  void replacesBlocksOnlyIfThatSavesWork() {
    assertThat(selectEndOffset(0, 0)).as("with clean blocks").isEqualTo(BLOCK_CHANGES);

    cluster.assignPatient("first", SOUTH);
    assertThat(selectEndOffset(2 * BLOCK_CHANGES, 0)).isEqualTo(SPAN_CHANGES);
    assertThat(selectSegment(3 * BLOCK_CHANGES, 0).startOffset()).isEqualTo(3 * BLOCK_CHANGES);
    assertThat(selectEndOffset(BLOCK_CHANGES, 1))
        .as("for a member who joined inside the span")
        .isEqualTo(2 * BLOCK_CHANGES);
  }

  @Test
  void listsTheNewestBlocksThatFit() {
    Feed feed = cluster.getTeam(NORTH).getFeed();
    assertThat(feed.listSealedBlocks(Long.MAX_VALUE)).as("one span").hasSize(1);
    assertThat(feed.listSealedBlocks(1)).isEmpty();

    cluster.commitCommand(NORTH.partition(), new Command.Truncate(NORTH.name(), BLOCK_CHANGES));
    FeedBlock newest = (FeedBlock) selectSegment(3 * BLOCK_CHANGES, 0).build();
    long newestBytes = SizeEstimator.BINARY.estimateBytes(newest.getRawBytes(), BLOCK_CHANGES);
    assertThat(feed.listSealedBlocks(Long.MAX_VALUE)).hasSize(3).startsWith(newest);
    assertThat(feed.listSealedBlocks(newestBytes)).containsExactly(newest);
  }

  @Test
  void cachedSpanIsFilteredAfterEachRemoval() {
    cluster.assignPatient("first", SOUTH);
    assertThat(buildSpan()).extracting(Event.Change::patient).containsOnly("second", "kept");

    cluster.assignPatient("second", SOUTH);
    cluster.purgePatient("kept", "r1");
    assertThat(reader.pullAll())
        .filteredOn(Event.Change.class::isInstance)
        .map(Event.Change.class::cast)
        .hasSize(PATIENT_CHANGES + 1) // The purge is a change too.
        .allMatch(change -> change.patient().equals("kept"))
        .noneMatch(change -> change.operations().listRecords().contains("r1"));
  }

  @Test
  void truncationDropsTheSpanAndKeepsItsLaterBlocks() {
    cluster.assignPatient("first", SOUTH);
    SharedBuild<Payload> span = selectSegment(0, 0).build();
    buildSpan();

    cluster.commitCommand(NORTH.partition(), new Command.Truncate(NORTH.name(), BLOCK_CHANGES));

    assertThat(replica.findValue(span)).isNull();
    assertThat(span.createJob(null).work().apply(replica.getStore())).isNull();
    assertThat(selectEndOffset(BLOCK_CHANGES, 0)).isEqualTo(2 * BLOCK_CHANGES);
  }

  @Test
  void shortTailIsUncompressedUnlessARemovalCoversIt() {
    assertThat(selectSegment(SPAN_CHANGES, 0).rows().get().decode())
        .extracting(Event.Change::patient)
        .isSubsetOf(PATIENTS)
        .hasSize(PATIENTS.size() * PATIENT_CHANGES - SPAN_CHANGES);

    cluster.assignPatient("first", SOUTH);
    assertThat(selectSegment(SPAN_CHANGES, 0).rows()).isNull();
  }

  private List<Event.Change> buildSpan() {
    Feed.Segment segment = selectSegment(0, 0);
    assertThat(segment.endOffset()).isEqualTo(SPAN_CHANGES);
    SharedBuild.Job<Payload> job = segment.build().createJob(null);
    Payload payload = job.work().apply(replica.getStore());
    replica.offerValue(segment.build(), new SharedBuild.Stamped<>(job.stamp(), payload));
    return ChangeBlock.decode(payload.toArray(), 0);
  }

  private long selectEndOffset(long offset, long firstSkippableOffset) {
    return selectSegment(offset, firstSkippableOffset).endOffset();
  }

  private Feed.Segment selectSegment(long offset, long firstSkippableOffset) {
    return cluster
        .getTeam(NORTH)
        .getFeed()
        .selectSegment(
            offset, firstSkippableOffset, Limits.DEFAULT_PAGE_BYTES, SizeEstimator.BINARY);
  }
}
