package io.epochsync.cluster.data.fence;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PageMemoryTest {
  private static final int BUDGET_BYTES = 100_000;

  private final PageMemory memory = new PageMemory(BUDGET_BYTES);
  private final List<String> abortedReaders = new ArrayList<>();

  @Test
  void oldestResponseIsAbortedAboveTheBudget() {
    pinPayload("first", new byte[BUDGET_BYTES / 2]);
    pinPayload("second", new byte[BUDGET_BYTES / 2]);
    assertThat(abortedReaders).isEmpty();
    pinPayload("third", new byte[BUDGET_BYTES / 2]);
    assertThat(abortedReaders).containsExactly("first");
  }

  @Test
  void sharedPayloadCountsOnceUntilItsLastReaderEnds() {
    byte[] payload = new byte[BUDGET_BYTES];
    List.of("first", "second", "third").forEach(reader -> pinPayload(reader, payload));
    memory.unpin("first");
    assertThat(abortedReaders).isEmpty();
    pinPayload("other", new byte[BUDGET_BYTES / 2]);
    assertThat(abortedReaders).containsExactly("second", "third");
  }

  @Test
  void responseLargerThanTheBudgetIsNotAbortedByItselfOrBySmallOnes() {
    pinPayload("large", new byte[2 * BUDGET_BYTES]);
    pinPayload("small", new byte[100]);
    assertThat(abortedReaders).isEmpty();
  }

  @Test
  void abortedResponseIsReleasedOnce() {
    pinPayload("first", new byte[BUDGET_BYTES]);
    pinPayload("second", new byte[BUDGET_BYTES]);
    memory.unpin("first");
    pinPayload("third", new byte[BUDGET_BYTES]);
    assertThat(abortedReaders).containsExactly("first", "second");
  }

  @Test
  void pagesShrinkAsMemoryFillsAndGrowAgain() {
    int initialBytes = memory.getTargetPageBytes();
    pinPayload("first", new byte[BUDGET_BYTES / 4]);
    assertThat(memory.getTargetPageBytes()).isEqualTo(initialBytes / 2);
    pinPayload("second", new byte[BUDGET_BYTES / 2]);
    assertThat(memory.getTargetPageBytes()).isBetween(Limits.MIN_PAGE_BYTES, initialBytes / 4);
    memory.unpin("first");
    memory.unpin("second");
    assertThat(memory.getTargetPageBytes()).isEqualTo(initialBytes);
  }

  private void pinPayload(String reader, byte[] payload) {
    Frame frame = new Frame(Frame.Type.CHANGES, 0, payload);
    memory.pin(
        reader, new GatedResponse.Frames(List.of(frame), true), () -> abortedReaders.add(reader));
  }
}
