package io.epochsync.bench.fault;

import io.epochsync.bench.fault.HistoryEntry.Completion;
import io.epochsync.bench.fault.HistoryEntry.Device;
import io.epochsync.bench.fault.HistoryEntry.FailedCall;
import io.epochsync.bench.fault.HistoryEntry.PullWithoutRemovals;
import io.epochsync.bench.fault.HistoryEntry.ReceivedPage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Checks a history against every {@link Promise}, using only what clients sent and received. */
public final class PromiseChecker {
  private PromiseChecker() {}

  /** Returns the violations in {@code history}. */
  public static Findings checkHistory(History history) {
    Findings findings = new Findings();
    AccessModel access = new AccessModel(history.getEntries());
    WriteModel writes = new WriteModel(history);
    StateChecks states = new StateChecks(access, writes, findings);
    new WriteChecks(access, writes, findings).checkHistory(history);
    new HeldWriteChecks(access, writes, findings).checkHistory(history);
    new VisibilityChecks(access, writes, findings).checkHistory(history);
    Map<List<?>, TabletReplay> tablets = new HashMap<>();
    BiFunction<Device, String, TabletReplay> tabletGetter =
        (device, team) ->
            tablets.computeIfAbsent(
                List.of(device, team), _ -> new TabletReplay(access, writes, states, findings));
    for (HistoryEntry entry : history.getEntries()) {
      if (entry instanceof ReceivedPage page) {
        tabletGetter.apply(page.device(), page.team()).applyPage(page);
      } else if (entry instanceof PullWithoutRemovals pull) {
        tabletGetter.apply(pull.device(), pull.team()).checkNothingRemoved(pull);
      }
    }
    new ClientChecks(access, writes, states, findings).checkHistory(history);
    new ExportReplay(access, writes, states, findings).checkHistory(history);
    new AuditChecks(writes, findings).checkHistory(history);
    states.checkHistory(history);
    checkRecovery(history, findings);
    return findings;
  }

  private static void checkRecovery(History history, Findings findings) {
    history
        .streamEntries(FailedCall.class)
        .forEach(call -> findings.addViolation(Promise.RECOVERY, call.toString()));
    if (history.streamEntries(Completion.class).findAny().isEmpty()) {
      findings.addViolation(Promise.RECOVERY, "the history ends before the final reads");
    }
  }
}
