package io.epochsync.cluster.data.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.model.Author;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class DeviceQuotaTest {
  private static final Author TABLET = new Author("nurse", "tablet");

  private long nowMillis;
  private final DeviceQuota quota = new DeviceQuota(() -> nowMillis, 2);

  @Test
  void exhaustedQuotaIsRenewedADayAfterTheFirstUse() {
    assertThat(quota.tryAcquire(TABLET, 1)).isTrue();
    nowMillis = Duration.ofHours(23).toMillis();
    assertThat(quota.tryAcquire(TABLET, 5)).isTrue();
    assertThat(quota.tryAcquire(TABLET, 1)).isFalse();

    nowMillis = Duration.ofDays(1).toMillis();
    assertThat(quota.tryAcquire(TABLET, 1)).isTrue();
  }

  @Test
  void otherDevicesAndAdministratorsAreNotAffected() {
    Author administrator = new Author("nurse", "");
    quota.tryAcquire(TABLET, 2);
    quota.tryAcquire(administrator, 2);

    assertThat(quota.tryAcquire(new Author("nurse", "phone"), 1)).isTrue();
    assertThat(quota.tryAcquire(administrator, 1)).isTrue();
  }
}
