package io.epochsync.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.access.Target;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AuditOrderTest {
  @Test
  void keepsARevokeAfterItsGrantAlthoughTheClockWentBack() {
    AuditEvent grant = createEvent(100, AuditEvent.Action.MEMBERSHIP_GRANTED, "nurse");
    AuditEvent revoke = createEvent(55, AuditEvent.Action.MEMBERSHIP_REVOKED, "nurse");
    AuditEvent other = createEvent(70, AuditEvent.Action.MEMBERSHIP_GRANTED, "doctor");
    AuditOrder order = new AuditOrder(60);

    List.of(createEvent(50, AuditEvent.Action.USER_RESUMED, "nurse"), grant, revoke, other)
        .forEach(order::addEvent);

    assertThat(order.listEvents()).containsExactly(other, grant, revoke);
  }

  private static AuditEvent createEvent(long timeMillis, AuditEvent.Action action, String user) {
    return new AuditEvent(
        timeMillis, "admin", action, Target.ofUser(user), List.of(), List.of(), null, null, null);
  }
}
