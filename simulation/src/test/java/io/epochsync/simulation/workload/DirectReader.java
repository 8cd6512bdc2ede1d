package io.epochsync.simulation.workload;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.PageClass;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.PullRequest;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.cluster.SimulatedSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Pulls one team from any chosen node, without the client library, and keeps every page. */
public final class DirectReader {
  private final SimulatedCluster cluster;
  private final Author author;
  private final String team;
  private final List<List<Frame>> pages = new ArrayList<>();
  private final List<PageClass> pageClasses = new ArrayList<>();
  private String cursor;
  private ApiException lastRefusal;

  /** {@code end} completes when the response has ended in any way. */
  public record Pull(SimulatedSocket socket, CompletableFuture<Void> end) {}

  public DirectReader(SimulatedCluster cluster, Author author, String team) {
    this.cluster = cluster;
    this.author = author;
    this.team = team;
  }

  /** Pulls from the cursor of the latest page that has arrived. */
  public Pull startPull(
      SimulatedNode node, int maxBytes, SyncService.PageEncoding encoding, boolean follow) {
    return startPull(node, new PullRequest(team, cursor, false, maxBytes, 0, follow), encoding);
  }

  /** Requests the state of {@code patient} as a priority patient. */
  public Pull startPriorityPull(SimulatedNode node, String patient) {
    return startPull(
        node,
        new PullRequest(team, cursor, false, Limits.DEFAULT_PAGE_BYTES, 0, false)
            .withPriorityPatients(List.of(patient)),
        SyncService.PageEncoding.BINARY);
  }

  private Pull startPull(
      SimulatedNode node, PullRequest request, SyncService.PageEncoding encoding) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    SimulatedSocket.Receiver receiver =
        new SimulatedSocket.Receiver() {
          @Override
          public void onResponse(GatedResponse response) {
            GatedResponse.Frames page = (GatedResponse.Frames) response;
            pages.add(page.frames().stream().map(PageFrame::toFrame).toList());
            pageClasses.add(page.pageClass());
            cursor = readCursor(pages.getLast());
            if (page.isLast()) {
              end.complete(null);
            }
          }

          @Override
          public void onRefusal(ApiException refusal) {
            lastRefusal = refusal;
            end.complete(null);
          }

          @Override
          public void onReset() {
            end.complete(null);
          }
        };
    return new Pull(cluster.startPull(node, author, request, encoding, receiver), end);
  }

  /** Returns the classes of the pages that have arrived since the previous call. */
  public List<PageClass> takePageClasses() {
    List<PageClass> classes = List.copyOf(pageClasses);
    pageClasses.clear();
    return classes;
  }

  public ApiException getLastRefusal() {
    return lastRefusal;
  }

  /** Returns the events that have arrived since the previous call. */
  public List<Event> takeEvents() {
    List<Event> events =
        pages.stream().flatMap(page -> FrameCodec.decodePage(page).events().stream()).toList();
    pages.clear();
    return events;
  }

  /** Goes back to an earlier cursor or to none, as a device that is restored from a backup does. */
  void rewindCursor(Choices choices) {
    cursor =
        pages.isEmpty() || choices.drawBoolean(0.3)
            ? null
            : readCursor(choices.selectElement(pages));
  }

  private static String readCursor(List<Frame> page) {
    return FrameCodec.decodePageEnd(page.getLast(), List.of()).cursor();
  }
}
