package io.epochsync.core.recovery;

import io.epochsync.core.command.Command;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Starts the export of a {@link TestCluster}, and reads its streams in small pages. */
final class TestExporter {
  private final TestCluster cluster;
  private final List<ExportCursor> cursors = new ArrayList<>();

  TestExporter(TestCluster cluster) {
    this.cluster = cluster;
    for (int stream = 0; stream < TestCluster.PARTITION_COUNT; stream++) {
      cluster.commitCommand(stream, new Command.SetExport(true));
      cursors.add(ExportCursor.startSnapshot(stream, cluster.getLeader(stream).getPartition()));
    }
  }

  /** Reads the snapshot of every stream, and none of the changes. */
  List<ExportEvent> readSnapshot() {
    List<ExportEvent> events = new ArrayList<>();
    for (int stream = 0; stream < cursors.size(); stream++) {
      while (cursors.get(stream).isInSnapshot()) {
        readPage(stream, events);
      }
    }
    return events;
  }

  List<ExportEvent> readStream(int stream) {
    List<ExportEvent> events = new ArrayList<>();
    for (boolean hasMore = true; hasMore; ) {
      hasMore = readPage(stream, events).heartbeatMillis() == null;
    }
    return events;
  }

  List<ExportEvent> readAllStreams() {
    return IntStream.range(0, cursors.size())
        .boxed()
        .flatMap(stream -> readStream(stream).stream())
        .toList();
  }

  private ExportPage readPage(int stream, List<ExportEvent> events) {
    TestReplica replica = cluster.getLeader(stream);
    cursors.get(stream).checkAgainst(replica.getPartition());
    ExportPage page =
        new ExportPlanner(replica.getPartition(), cursors.get(stream), 1, cluster.getTimeMillis())
            .planPage()
            .reader()
            .apply(replica.getStore());
    cursors.set(stream, ExportCursor.decode(page.cursor()));
    ExportPage.CODEC
        .decode(ExportPage.CODEC.encode(page))
        .records()
        .forEach(record -> events.add(record.event()));
    return page;
  }
}
