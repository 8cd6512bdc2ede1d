package io.epochsync.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class RunningDigestTest {
  @Test
  void historyHasOnlyRecentEntriesSinceTheRestore() {
    RunningDigest digest = new RunningDigest();
    digest.restoreValue(10, 77);
    assertThat(digest.findValue(9)).isNull();
    assertThat(digest.findValue(10)).isEqualTo(77);
    assertThat(digest.findValue(11)).isNull();

    Map<Long, Long> values = new HashMap<>();
    for (long index = 11; index <= 10_000; index++) {
      digest.add(0, 0);
      digest.finishEntry(index);
      values.put(index, digest.getValue());
    }
    assertThat(Set.copyOf(values.values())).hasSameSizeAs(values.keySet());
    assertThat(digest.findValue(9_000)).isNotNull();
    values.forEach((index, value) -> assertThat(digest.findValue(index)).isIn(null, value));
  }
}
