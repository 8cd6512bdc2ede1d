package io.epochsync.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.bench.fault.HistoryEntry.Completion;
import io.epochsync.bench.fault.HistoryEntry.KeyedWrite;
import io.epochsync.bench.fault.HistoryEntry.Membership;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class AvailabilityTest {
  private static final String PROBE = Population.PROBE_PREFIX + ScriptedHistory.TEAM;

  private final ScriptedHistory script = new ScriptedHistory();

  @Test
  void measuresEachOutageAndReportsOneThatDoesNotEnd() {
    addProbes();
    Availability.Fault kill = createFault("kill");
    script.advanceMillis(1500);
    addProbes();
    Availability.Fault wipe = createFault("wipe");
    script.getEntries().add(new Completion(0, script.advanceMillis(5000), Set.of()));

    assertThat(
            new Availability(new History(script.getEntries())).measureImpacts(List.of(wipe, kill)))
        .containsExactly(
            new Availability.Impact(kill, 1502, 1504, 1, true),
            new Availability.Impact(wipe, 5000, 5000, 0, false));
  }

  @Test
  void refusesAFaultWithoutATime() {
    assertThatThrownBy(() -> Availability.Fault.parseLine("kill"))
        .hasMessage("fault is 'kill', expected 'MILLISECONDS KIND'");
  }

  private Availability.Fault createFault(String kind) {
    return Availability.Fault.parseLine(script.advanceMillis(1) / 1000 + " " + kind);
  }

  private void addProbes() {
    script.addAppliedPush(new KeyedWrite("key", PROBE, List.of(), List.of()), 1);
    script.addCall((start, end) -> new Membership(start, end, PROBE, ScriptedHistory.TEAM, false));
  }
}
