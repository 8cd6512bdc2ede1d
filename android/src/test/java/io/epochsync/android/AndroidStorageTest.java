package io.epochsync.android;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import android.content.Context;
import io.epochsync.client.runtime.ThreadScheduler;
import io.epochsync.client.sqlite.TestDatabases;
import io.epochsync.client.store.StorageException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.Test;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.EngineFilter;
import org.junit.platform.launcher.TagFilter;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.RuntimeEnvironment;
import org.robolectric.shadows.ShadowSystemClock;

/** Runs on the platform's classes and its SQLite, without sqlite-jdbc and zstd-jni. */
@RunWith(RobolectricTestRunner.class)
public final class AndroidStorageTest {
  private final Context context = RuntimeEnvironment.getApplication();

  /** Robolectric has only a JUnit 4 runner, so this test launches the others in its sandbox. */
  @Test
  public void passesPlatformTestsOfClient() {
    AtomicInteger openCount = new AtomicInteger();
    TestDatabases.setDriverFactory(
        file -> {
          openCount.incrementAndGet();
          return new AndroidDriver(file);
        });
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(DiscoverySelectors.selectPackage("io.epochsync.client"))
                .filters(
                    EngineFilter.includeEngines("junit-jupiter"),
                    TagFilter.includeTags(TestDatabases.PLATFORM_TAG))
                .build(),
            listener);
    StringWriter failures = new StringWriter();
    listener.getSummary().printFailuresTo(new PrintWriter(failures));
    assertThat(failures.toString()).isEmpty();
    assertThat(openCount).hasPositiveValue();
  }

  @Test
  public void keepsCorruptDatabase() throws IOException {
    Path file = context.getNoBackupFilesDir().toPath().resolve("tablet.db");
    AndroidStorage.open(context, "tablet.db").close();
    byte[] content = Files.readAllBytes(file);
    content[0] ^= 1;
    Files.write(file, content);
    assertThatThrownBy(() -> AndroidStorage.open(context, "tablet.db"))
        .isInstanceOf(StorageException.class);
    assertThat(file).hasBinaryContent(content);
  }

  @Test
  public void refusesNameWithDirectory() {
    assertThatThrownBy(() -> AndroidStorage.open(context, "../files/tablet.db"))
        .hasMessageContaining("expected a file name without a directory");
  }

  @Test
  public void countsDeepSleepInBootTime() {
    try (ThreadScheduler scheduler = new ThreadScheduler()) {
      long startMillis = scheduler.readBootTime().uptimeMillis();
      ShadowSystemClock.simulateDeepSleep(Duration.ofDays(8));
      assertThat(scheduler.readBootTime().uptimeMillis() - startMillis)
          .isEqualTo(Duration.ofDays(8).toMillis());
    }
  }
}
