package io.epochsync.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.client.wire.PageReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Page;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class PageReaderTest {
  private static final Event FIRST = Pages.createChange("p1", 1, Operation.create("chart"));
  private static final Event SECOND = Pages.createState("p2", 1, Operation.create("chart"));
  private static final Event REMOVAL = new Event.RemovePatient("p3", Event.RemoveReason.PURGED);

  private final List<Page> pages = new ArrayList<>();

  @Test
  void mergesDataPagesButNotAcrossNoticeOrHead() {
    ByteWriter stream = new ByteWriter();
    Stream.of(
            new Page(List.of(FIRST), "c1", true),
            new Page(List.of(REMOVAL), "c2", true),
            new Page(List.of(FIRST), "c3", true),
            new Page(List.of(SECOND), "c4", false),
            new Page(List.of(FIRST), "c5", true))
        .forEach(page -> stream.writeRaw(Pages.encode(page)));
    new PageReader().readMergedPages(ByteBuffer.wrap(stream.toByteArray()), pages::add);
    assertThat(pages)
        .containsExactly(
            new Page(List.of(FIRST), "c1", true),
            new Page(List.of(REMOVAL), "c2", true),
            new Page(List.of(FIRST, SECOND), "c4", false),
            new Page(List.of(FIRST), "c5", true));
  }

  @Test
  void deliversPagesBeforeMalformedOne() {
    Page page = new Page(List.of(FIRST), "c1", true);
    byte[] stream =
        new ByteWriter().writeRaw(Pages.encode(page)).writeLong(-1).writeLong(-1).toByteArray();
    assertThatThrownBy(() -> new PageReader().readMergedPages(ByteBuffer.wrap(stream), pages::add))
        .isInstanceOf(MalformedDataException.class);
    assertThat(pages).containsExactly(page);
  }
}
