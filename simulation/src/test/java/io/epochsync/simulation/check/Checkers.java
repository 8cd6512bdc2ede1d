package io.epochsync.simulation.check;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.PullRequest;
import java.util.HashMap;
import java.util.Map;

/** The history of one simulation and the checkers that read it. */
public final class Checkers {
  private final Statistics statistics = new Statistics();
  private final Map<String, ReaderState> statesByCursor = new HashMap<>();
  private final Violations violations;
  private final AccessHistory access;
  private final WriteChecker writes;
  private final LogChecker log;
  private boolean isEnabled = true;

  public Checkers(Scheduler scheduler) {
    violations = new Violations(scheduler);
    access = new AccessHistory(scheduler);
    writes = new WriteChecker(violations, access);
    log = new LogChecker(this);
  }

  /** Ends the checks, which assume one history, before the whole cluster is restored. */
  public void disableChecks() {
    isEnabled = false;
  }

  public boolean isEnabled() {
    return isEnabled;
  }

  public Violations violations() {
    return violations;
  }

  public Statistics statistics() {
    return statistics;
  }

  public AccessHistory access() {
    return access;
  }

  public WriteChecker writes() {
    return writes;
  }

  public LogChecker log() {
    return log;
  }

  /** Returns the checker of a pull that starts now. */
  public ResponseChecker createPullChecker(
      Author reader, PullRequest request, SyncService.PageEncoding encoding) {
    return isEnabled
        ? new PullChecker(this, statesByCursor, reader, request, encoding)
        : new DisabledChecker();
  }

  /** Returns the checker of an administrator's read that starts now. */
  public ResponseChecker createReadChecker(String patient) {
    return isEnabled
        ? new PatientReadChecker(this, patient, violations.scheduler().getTimeMicros())
        : new DisabledChecker();
  }

  private final class DisabledChecker implements ResponseChecker {
    @Override
    public FenceChecker checkResponse(GatedResponse response) {
      return new FenceChecker(Checkers.this, response);
    }

    @Override
    public void checkRefusal(ApiException refusal) {}
  }
}
