package io.epochsync.bench.fault;

import static io.epochsync.bench.fault.ScriptedHistory.DEVICE;

import io.epochsync.bench.fault.HistoryEntry.ClientSync;
import io.epochsync.protocol.MutationResult.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The promises about what a client library shows. */
final class ClientPromiseTest extends ScriptedHistoryTest {
  @Test
  void findsAClientThatLacksAnAcknowledgedWrite() {
    script.addClientSync(1, FIRST);
    script.addAppliedPush(SECOND, 2);
    assertViolations();
    script.addClientSync(1, FIRST);
    assertViolations(Promise.CURRENT_CLIENTS);
  }

  @Test
  void findsAClientThatLacksAPatient() {
    script.addCall((start, end) -> new ClientSync(start, end, DEVICE, List.of()));
    assertViolations(Promise.CURRENT_CLIENTS);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "DEVICE_REVOCATION")
  void findsAClientThatShowsRemovedData(Removal removal) {
    addRemoval(removal);
    script.addClientSync(1, FIRST);
    assertViolations(Promise.CURRENT_CLIENTS);
  }

  @Test
  void findsAClientThatShowsAHeldWrite() {
    addHeldPush(SECOND, Reason.RECORD_DELETED);
    script.addClientSync(1, FIRST, SECOND);
    assertViolations(Promise.EXACT_STATES);
  }
}
