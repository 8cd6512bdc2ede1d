package io.epochsync.bench.load;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.plan.Plan;
import io.epochsync.bench.plan.PlannedBacklog;
import io.epochsync.bench.plan.TabletPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One process's planned backlog, and the cursors that its tablets took during it. With a copy of
 * the servers' data directories from that time, they let a storm be repeated without planning or
 * loading again. Thread-safe.
 */
public final class CursorFile {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder().disable(MapperFeature.AUTO_DETECT_IS_GETTERS).build();

  /** These components of a workload do not affect the loaded data. */
  private static final String MEASURED_COMPONENTS =
      "warmupSeconds=[^,]*, durationSeconds=[^,]*, timeoutSeconds=[^,]*";

  private final Path path;
  private final Plan plan;
  private final String identity;
  private final boolean isRestored;
  private final Map<String, String> cursors = new ConcurrentHashMap<>();
  private final List<TabletPlan> tablets = Collections.synchronizedList(new ArrayList<>());

  private record Content(
      @Nullable String identity, Map<String, String> cursors, PlannedBacklog backlog) {}

  /** If {@code path} exists, reads it and advances {@code plan} to the end of the backlog. */
  public CursorFile(Path path, Plan plan) throws IOException {
    this.path = path;
    this.plan = plan;
    identity =
        plan.getShard()
            + " "
            + plan.getWorkload()
                .toString()
                .replaceFirst(MEASURED_COMPONENTS, "")
                .replaceFirst("(priorityPatientsPerTablet=)\\d+", "$1" + 0)
                .hashCode();
    isRestored = Files.exists(path);
    if (isRestored) {
      Content content = readContent();
      cursors.putAll(content.cursors);
      tablets.addAll(content.backlog.tablets());
      plan.restoreBacklog(content.backlog);
    } else {
      // An unwritable path fails now instead of after loading.
      Files.delete(Files.createFile(path));
    }
  }

  /** Returns whether the file existed, so that the cluster is already loaded. */
  public boolean isRestored() {
    return isRestored;
  }

  public void writeCursors() throws IOException {
    MAPPER.writeValue(path.toFile(), new Content(identity, cursors, plan.captureBacklog(tablets)));
  }

  List<TabletPlan> getTablets() {
    return tablets;
  }

  void addTablets(List<TabletPlan> plans) {
    tablets.addAll(plans);
  }

  /** Returns the restored cursor, or else obtains it from {@code source} and retains it. */
  String getCursor(int tablet, int team, Supplier<String> source) {
    String key = Names.formatUser(tablet) + " " + Names.formatTeam(team);
    if (!isRestored) {
      cursors.put(key, source.get());
    }
    String cursor = cursors.get(key);
    if (cursor == null) {
      throw new IllegalArgumentException(path + " has no cursor for " + key);
    }
    return cursor;
  }

  private Content readContent() throws IOException {
    Content content;
    try {
      content = MAPPER.readValue(path.toFile(), Content.class);
    } catch (JacksonException error) {
      throw new IOException(
          path + " is not a complete cursor file of this release; load the cluster again", error);
    }
    if (!identity.equals(content.identity)) {
      throw new IOException(
          path + " does not have the cursors of this workload, generator count and index");
    }
    return content;
  }
}
