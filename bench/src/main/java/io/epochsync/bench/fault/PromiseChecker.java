package io.epochsync.bench.fault;

import io.epochsync.bench.fault.HistoryEntry.Completion;
import io.epochsync.bench.fault.HistoryEntry.FailedCall;
import io.epochsync.bench.fault.HistoryEntry.ReceivedPage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks a history against every {@link Promise}, using only what clients sent and received. */
public final class PromiseChecker {
  private PromiseChecker() {}

  /**
   * Returns the violations in {@code history}.
   *
   * @param deliveryBound the longest time from a page's last TCP acknowledgement to its timestamp
   */
  public static Findings checkHistory(History history, Duration deliveryBound) {
    Findings findings = new Findings();
    AccessModel access = new AccessModel(history.getEntries());
    WriteModel writes = new WriteModel(history);
    StateChecks states = new StateChecks(access, writes, findings);
    new WriteChecks(access, writes, findings).checkHistory(history);
    new VisibilityChecks(access, writes, findings, deliveryBound).checkHistory(history);
    Map<List<?>, TabletReplay> tablets = new HashMap<>();
    history
        .streamEntries(ReceivedPage.class)
        .forEach(
            page ->
                tablets
                    .computeIfAbsent(
                        List.of(page.device(), page.team()),
                        _ -> new TabletReplay(access, writes, states, findings))
                    .applyPage(page));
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
