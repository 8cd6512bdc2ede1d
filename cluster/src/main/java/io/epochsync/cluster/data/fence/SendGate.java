package io.epochsync.cluster.data.fence;

import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.api.Transmission;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.page.PageScope;
import io.epochsync.core.team.Team;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The only way in which a partition's record data leaves a node.
 *
 * <p>The gate knows every transmission that its reader has not acknowledged. It aborts those that a
 * removal affects when the removal is applied, and all of them before the lease ends. Owned by the
 * event loop.
 */
public final class SendGate {
  private static final long DRAIN_MILLIS = 150;
  private static final long LEASE_CHECK_MILLIS = 100;

  /** The rest of a lease that is kept for aborting its transmissions. */
  static final long RESERVED_LEASE_MILLIS = DRAIN_MILLIS + LEASE_CHECK_MILLIS;

  public final AdministratorCache administrators = new AdministratorCache();

  private final EventLoop loop;
  private final DataPlaneConfig config;
  private final LeaseHolder leases;
  private final AppliedIndexWaiters appliedIndex;
  private final Map<String, Set<GatedTransmission>> activeByTeam = new LinkedHashMap<>();
  private final Map<GatedTransmission, CompletableFuture<Transmission.Outcome>> draining =
      new LinkedHashMap<>();
  private long fencedIndex;
  private boolean isLeaseCheckScheduled;

  public SendGate(
      EventLoop loop,
      DataPlaneConfig config,
      LeaseHolder leases,
      AppliedIndexWaiters appliedIndex) {
    this.loop = loop;
    this.config = config;
    this.leases = leases;
    this.appliedIndex = appliedIndex;
  }

  /** Returns whether record data can enter. If not, {@link LeaseHolder#acquire} opens the gate. */
  public boolean isOpen() {
    return appliedIndex.hasApplied(fencedIndex)
        && getRemainingLeaseMillis() > RESERVED_LEASE_MILLIS;
  }

  public boolean isSending() {
    return !activeByTeam.isEmpty();
  }

  /**
   * Sends {@code response} and takes over its {@code memory}, unless the gate is closed, {@code
   * scope} is no longer visible, or the reader needs {@code SuspensionFence.authorizeReader}.
   */
  public boolean trySend(
      GatedResponse response,
      PageScope scope,
      PageMemory.Reservation memory,
      ResponseChannel channel,
      GatedTransmission.Sender sender) {
    String administrator = channel.findAdministrator();
    if (!isOpen()
        || !scope.isStillVisible()
        || (administrator != null && !administrators.isAuthorized(administrator))) {
      return false;
    }
    GatedTransmission transmission =
        new GatedTransmission(
            loop,
            response,
            new GatedTransmission.Permit(this, leases, scope, memory),
            channel,
            sender);
    activeByTeam
        .computeIfAbsent(scope.team().getName(), _ -> new LinkedHashSet<>())
        .add(transmission);
    scheduleLeaseCheck();
    transmission.start();
    return true;
  }

  /** Aborts the transmissions of {@code team} whose scope {@code isAffected} accepts. */
  public void abortAffected(Team team, Predicate<PageScope> isAffected) {
    activeByTeam.getOrDefault(team.getName(), Set.of()).stream()
        .filter(transmission -> isAffected.test(transmission.getScope()))
        .toList()
        .forEach(this::abort);
  }

  /** Aborts the transmissions to administrator {@code user}, who must be authorized again. */
  public void abortAdministrator(String user) {
    administrators.invalidateUser(user);
    activeByTeam.values().stream()
        .flatMap(Set::stream)
        .filter(transmission -> user.equals(transmission.findAdministrator()))
        .toList()
        .forEach(this::abort);
  }

  /** A snapshot can contain the fence of any suspension. */
  public void invalidateAdministrators() {
    administrators.invalidateAll();
  }

  /** Aborts every transmission, and completes when all have finished. */
  public CompletableFuture<?> abortAll() {
    activeByTeam.values().stream().flatMap(Set::stream).toList().forEach(this::abort);
    return awaitDrained();
  }

  /** Completes when no data that was removed up to log {@code index} can leave this node. */
  public CompletableFuture<?> awaitClear(long index) {
    fencedIndex = Math.max(fencedIndex, index);
    return activeByTeam.isEmpty()
        ? awaitDrained()
        : appliedIndex.awaitIndex(index).thenCompose(_ -> awaitDrained());
  }

  void abort(GatedTransmission transmission) {
    if (deactivate(transmission)) {
      draining.put(transmission, new CompletableFuture<>());
      transmission.abort(Math.clamp(getRemainingLeaseMillis(), 0, DRAIN_MILLIS));
    }
  }

  void finish(GatedTransmission transmission, Transmission.Outcome outcome) {
    if (!deactivate(transmission)) {
      requireNonNull(draining.remove(transmission)).complete(outcome);
    }
  }

  private boolean deactivate(GatedTransmission transmission) {
    String team = transmission.getScope().team().getName();
    Set<GatedTransmission> active = activeByTeam.get(team);
    if (active == null || !active.remove(transmission)) {
      return false;
    }
    if (active.isEmpty()) {
      activeByTeam.remove(team);
    }
    return true;
  }

  private CompletableFuture<List<Transmission.Outcome>> awaitDrained() {
    return Futures.callAll(draining.values(), future -> future);
  }

  public long getRemainingLeaseMillis() {
    return leases.getLease().getRemainingMillis(loop);
  }

  private void scheduleLeaseCheck() {
    if (!isLeaseCheckScheduled) {
      isLeaseCheckScheduled = true;
      loop.schedule(LEASE_CHECK_MILLIS, this::checkLease);
      if (getRemainingLeaseMillis() < config.leaseMillis() * 3 / 4) {
        leases.renew();
      }
    }
  }

  private void checkLease() {
    isLeaseCheckScheduled = false;
    if (getRemainingLeaseMillis() <= RESERVED_LEASE_MILLIS) {
      Futures.onComplete(loop, abortAll(), _ -> {}, loop::halt);
    } else if (!activeByTeam.isEmpty()) {
      scheduleLeaseCheck();
    }
  }
}
