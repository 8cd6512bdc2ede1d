package io.epochsync.core.message;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static io.epochsync.core.testing.TestCluster.createField;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.ObservedStore;
import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A write of 1 MB to a patient with twelve mirrors in the partition of south. */
final class LargeMessageTest {
  private static final List<TeamRef> MIRRORS =
      IntStream.range(0, 12)
          .mapToObj(index -> new TeamRef("team" + "x".repeat(index), SOUTH.partition()))
          .toList();
  private static final String PHOTO = "x".repeat(1_000_000);

  private final TestCluster cluster = new TestCluster();
  private final TestReplica source = cluster.getLeader(NORTH);
  private final TestReplica destination = cluster.getLeader(SOUTH);

  /** The inbox row of the releases up to 0.3.0. */
  private record ReleasedInboxRow(int source, long appliedSequence, byte[] partialMessage) {}

  @BeforeEach
  void writePhoto() {
    List<TeamRef> teams = new ArrayList<>(List.of(NORTH));
    teams.addAll(MIRRORS);
    cluster.assignPatient("p1", teams.toArray(TeamRef[]::new));
    source.writeCheckpoint();
    destination.writeCheckpoint();
    cluster.writeRecords(NORTH, "p1", Operation.create("photo", createField("jpeg", PHOTO)));
  }

  @Test
  void messagesThatDifferOnlyInTheirTeamShareTheirBytes() {
    MessageEncoder encoder = new MessageEncoder();
    EncodedMessage first = encoder.encodeMessage(createMirror("a", "b"));
    Message message = createMirror("a".repeat(128), "b");

    EncodedMessage second = encoder.encodeMessage(message);

    assertThat(second.tail()).isSameAs(first.tail());
    assertThat(second.createFragment(0, second.getLength()))
        .endsWith(Message.CODEC.encode(message));
    assertThat(encoder.encodeMessage(createMirror("a", "c")).tail()).isNotSameAs(first.tail());
  }

  @Test
  void undeliveredFragmentsAreChargedUntilTheyAreTrimmed() {
    assertThat(source.getPartition().getBufferedBytes()).isBetween(1_000_000L, 1_100_000L);
    for (int count = 0; count < 8; count++) {
      cluster.deliverFragment(NORTH.partition(), SOUTH.partition());
    }
    assertThat(source.getPartition().getBufferedBytes()).isBetween(1_000_000L, 1_100_000L);

    cluster.deliverAll();

    assertThat(source.getPartition().getBufferedBytes()).isZero();
  }

  @Test
  void checkpointWritesFragmentsInBoundedBatchesAndReleasesThem() {
    List<Long> batchSizes = new ArrayList<>();
    Checkpoint checkpoint = source.getPartition().captureCheckpoint();

    checkpoint.write(
        new ObservedStore(
            source.getStore(), () -> {}, batch -> batchSizes.add(batch.getByteCount())));
    checkpoint.finish();

    assertThat(batchSizes).allMatch(size -> size < 6 << 20);
    assertThat(getOutbox().isBufferedAfter(getOutbox().getLastSequence() - 1)).isFalse();
    assertMirrorsReceivePhoto();
  }

  @Test
  void loadIgnoresTheFragmentsOfAnInterruptedCheckpoint() {
    long lastSequence = getOutbox().getLastSequence();
    Store crashingStore =
        new ObservedStore(
            source.getStore(),
            () -> {},
            _ -> {
              throw new IllegalStateException("crash");
            });
    assertThatThrownBy(() -> source.getPartition().captureCheckpoint().write(crashingStore))
        .hasMessage("crash");
    assertThat(countRows(source, Table.OUTBOX_FRAGMENT)).isPositive();

    source.reloadPartition();

    assertThat(getOutbox().getLastSequence()).isEqualTo(lastSequence);
    assertMirrorsReceivePhoto();
    source.writeCheckpoint();
    assertThat(countRows(source, Table.OUTBOX_FRAGMENT)).isZero();
  }

  @Test
  void partialMessageIsChargedUntilItsCheckpoint() {
    cluster.deliverFragment(NORTH.partition(), SOUTH.partition());
    assertThat(destination.getPartition().getBufferedBytes()).isGreaterThan(256 << 10);
    destination.writeCheckpoint();
    destination.reloadPartition();
    cluster.deliverFragment(NORTH.partition(), SOUTH.partition());
    destination.writeCheckpoint();
    assertThat(countRows(destination, Table.INBOX_FRAGMENT)).isEqualTo(2);

    assertMirrorsReceivePhoto();

    destination.writeCheckpoint();
    assertThat(countRows(destination, Table.INBOX_FRAGMENT)).isZero();
  }

  @Test
  void partialMessageOfAReleasedStoreIsCompleted() {
    long sequence = getOutbox().getTrimmedSequence();
    ByteWriter partialMessage = new ByteWriter();
    for (byte[] fragment : getOutbox().createReader(sequence, sequence + 2).get()) {
      partialMessage.writeRaw(fragment, 1, fragment.length - 1);
    }
    RowBatch batch = new RowBatch();
    batch.put(
        Table.INBOX.createKey(NORTH.partition()),
        RecordCodec.of(ReleasedInboxRow.class)
            .encode(
                new ReleasedInboxRow(
                    NORTH.partition(), sequence + 2, partialMessage.toByteArray())));
    destination.getStore().write(batch);

    destination.reloadPartition();
    destination.writeCheckpoint();
    destination.reloadPartition();

    assertMirrorsReceivePhoto();
  }

  private void assertMirrorsReceivePhoto() {
    cluster.deliverAll();
    for (TeamRef mirror : MIRRORS) {
      TestReader reader = cluster.createReader(mirror);
      reader.pullAll();
      assertThat(reader.getRecords("p1").get("photo").get("jpeg")).hasSize(PHOTO.length() + 2);
      assertThat(cluster.getTeam(mirror).findCopy("p1").getVersion()).isEqualTo(1);
    }
  }

  private Outbox getOutbox() {
    return source.getPartition().getOutboxes().stream()
        .filter(outbox -> outbox.getDestination() == SOUTH.partition())
        .findFirst()
        .orElseThrow();
  }

  private static int countRows(TestReplica replica, Table table) {
    List<byte[]> keys = new ArrayList<>();
    replica.getStore().scanPrefix(table.getPrefix(), (key, _) -> keys.add(key));
    return keys.size();
  }

  private static Message createMirror(String team, String suffix) {
    Operation creation = Operation.create("photo", createField("jpeg", PHOTO + suffix));
    return new Message.Mirror(team, "p1", 1, "nurse", 0, Operations.of(creation));
  }
}
