package io.epochsync.android;

import android.os.SystemClock;
import io.epochsync.client.runtime.UptimeClock;

/** The uptime on Android, where an application may not read {@code /proc/uptime}. */
public final class AndroidUptimeClock implements UptimeClock {
  @Override
  public long getUptimeMillis() {
    return SystemClock.elapsedRealtime();
  }
}
