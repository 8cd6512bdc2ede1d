package io.epochsync.bench.check;

import io.epochsync.bench.evidence.AccessOutcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The periods in which a patient or a tablet belonged to one team.
 *
 * <p>An operation takes effect at an unknown instant between its request and its acknowledgement,
 * so each question has a "possibly" and a "certainly" form, and the checker uses whichever cannot
 * accuse a correct server.
 */
record AccessPeriods(List<Period> periods) {
  static final AccessPeriods NEVER = new AccessPeriods(List.of());
  static final AccessPeriods ALWAYS =
      new AccessPeriods(List.of(new Period(Span.BEFORE_RUN, Span.AFTER_RUN)));

  /** The earliest and the latest time at which an operation can have taken effect. */
  record Span(long earliest, long latest) {
    static final Span BEFORE_RUN = new Span(-1, -1);
    static final Span AFTER_RUN = new Span(AccessOutcome.NEVER, AccessOutcome.NEVER);

    boolean overlapsRange(long start, long end) {
      return earliest <= end && latest >= start;
    }
  }

  /** One gain and the loss that ends it. */
  record Period(Span gain, Span loss) {}

  /** Returns whether access can have existed at some time from {@code start} to {@code end}. */
  boolean isPossible(long start, long end) {
    for (Period period : periods) {
      if (period.gain.earliest <= end && period.loss.latest >= start) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether access existed without interruption from {@code start} to {@code end}. */
  boolean isCertain(long start, long end) {
    for (Period period : periods) {
      if (period.gain.latest < start && period.loss.earliest > end) {
        return true;
      }
    }
    return false;
  }

  boolean hasGain(long start, long end) {
    return periods.stream().anyMatch(period -> period.gain.overlapsRange(start, end));
  }

  /** Returns the last loss that can have happened from {@code start} to {@code end}, if any. */
  @Nullable Span findLoss(long start, long end) {
    return periods.reversed().stream()
        .map(Period::loss)
        .filter(loss -> loss.overlapsRange(start, end))
        .findFirst()
        .orElse(null);
  }
}
