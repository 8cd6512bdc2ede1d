package io.epochsync.backup.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.model.Lists;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.filestore.FileStore;
import io.epochsync.filestore.RetainedVersionsException;
import io.epochsync.filestore.Tasks;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MalformedDataException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The backups in one {@link FileStore}. Thread-safe.
 *
 * <p>A backup is a directory of numbered segments, which are written once. Its file {@code head}
 * follows each segment and has their number, so that missing last segments are noticed.
 */
public record Archive(FileStore store, BackupKey key) implements AutoCloseable {
  private static final String HEAD_FILE = "head";
  private static final String TARGET_ID_FILE = ".target/id";

  /** It is written first and deleted last, so an interrupted deletion does not look like damage. */
  private static final String DELETION_FILE = "deleted";

  private static final Pattern ID_PATTERN = Pattern.compile("[0-9]{8}T[0-9]{6}\\.[0-9]{3}Z");
  private static final DateTimeFormatter ID_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final int READ_AHEAD_COUNT = 8;

  /** Receives the segments of a backup in order. */
  public interface SegmentVisitor {
    void visitSegment(Segment segment) throws IOException;
  }

  public static String createId(long startedMillis) {
    return ID_FORMAT.format(Instant.ofEpochMilli(startedMillis));
  }

  public static long parseStartMillis(String id) {
    return Instant.from(ID_FORMAT.parse(id)).toEpochMilli();
  }

  /**
   * Returns the random ID that tells this target from another at the same location, and from its
   * copies, whose deletions leave its backups. A new one ends with {@code suffix}.
   */
  public String readOrCreateTargetId(String suffix) throws IOException {
    byte[] id = store.readFile(TARGET_ID_FILE);
    if (id == null) {
      id = (UUID.randomUUID() + suffix).getBytes(US_ASCII);
      store.createFile(TARGET_ID_FILE, id);
    }
    return Long.toHexString(store.readFileIdentity(TARGET_ID_FILE))
        + "-"
        + new String(id, US_ASCII);
  }

  /** Returns the IDs of the backups, oldest first. */
  public List<String> listIds() throws IOException {
    return store.listDirectories().stream().filter(ID_PATTERN.asMatchPredicate()).sorted().toList();
  }

  /** Returns the IDs of the backups, and of deleted ones of which the store has old versions. */
  public List<String> listIdsWithOldVersions() throws IOException {
    return store.listDirectoriesWithOldVersions().stream()
        .filter(ID_PATTERN.asMatchPredicate())
        .toList();
  }

  /** Returns the newest state, or null if the backup has no segment yet or is being deleted. */
  public @Nullable BackupState readState(String id) throws IOException {
    if (store.readFile(id + "/" + DELETION_FILE) != null) {
      return null;
    }
    byte[] head = store.readFile(id + "/" + HEAD_FILE);
    if (head == null && store.listFiles(id).stream().noneMatch(name -> name.matches("[0-9]+"))) {
      return null;
    }
    int segmentCount = new ByteReader(decryptFile(id + "/" + HEAD_FILE, head)).readVarintAsInt();
    // A writer can have been killed between a segment and its head.
    if (store.readFile(formatName(id, segmentCount)) != null) {
      segmentCount++;
    }
    return segmentCount == 0 ? null : readSegment(id, segmentCount - 1).state();
  }

  /**
   * Returns the states of the intact backups, oldest first, and describes each damaged one to
   * {@code damageListener}. A backup that is deleted meanwhile is neither.
   */
  public List<BackupState> readStates(boolean checksSegments, Consumer<String> damageListener)
      throws IOException {
    List<BackupState> states = new ArrayList<>();
    NavigableSet<String> ids = new TreeSet<>(listIds());
    for (String id = ids.ceiling(""); id != null; id = ids.higher(id)) {
      try {
        BackupState state = readState(id);
        if (state != null) {
          if (checksSegments) {
            readSegments(state, _ -> {});
          }
          states.add(state);
          continue;
        }
      } catch (DamagedBackupException e) {
        if (!isDeleted(id)) {
          damageListener.accept(String.valueOf(e.getMessage()));
          continue;
        }
      }
      // A backup is deleted only after a later one is complete, which can be new.
      if (states.stream().noneMatch(BackupState::isComplete)) {
        ids.addAll(listIds());
      }
    }
    return states;
  }

  /** Reads and checks the segments up to {@code state}. */
  public void readSegments(BackupState state, SegmentVisitor visitor) throws IOException {
    try (ExecutorService readers = Executors.newFixedThreadPool(READ_AHEAD_COUNT)) {
      Deque<Future<Segment>> reads = new ArrayDeque<>();
      for (int index = 0; index < state.segmentCount() || !reads.isEmpty(); index++) {
        if (index < state.segmentCount()) {
          int next = index;
          reads.add(readers.submit(() -> readSegment(state.id(), next)));
        }
        if (reads.size() == READ_AHEAD_COUNT || index >= state.segmentCount()) {
          visitor.visitSegment(Tasks.awaitResult(reads.remove()));
        }
      }
    }
  }

  /** Adds the last segment of {@code state}. {@code records} are encoded {@link ExportRecord}s. */
  public void appendSegment(
      BackupState state, @Nullable ClusterManifest manifest, ByteWriter records)
      throws IOException {
    if (state.segmentCount() == 1) {
      writeHead(state.id(), 0);
    }
    String name = formatName(state.id(), state.segmentCount() - 1);
    try {
      store.createFile(name, key.encryptFile(name, Segment.encode(state, manifest, records)));
    } catch (FileAlreadyExistsException e) {
      throw new IOException(
          "the backup file "
              + name
              + " exists; is another backup writing to "
              + store.getLocation()
              + "?",
          e);
    }
    writeHead(state.id(), state.segmentCount());
    // A write also succeeds below an empty mount point, or in an emptied or rolled-back target.
    if (state.segmentCount() > 1) {
      requireSegment(state.id(), 0);
      requireSegment(state.id(), state.segmentCount() - 2);
    }
  }

  /** Returns the first manifest of {@code state}, or null if it has none yet. */
  public @Nullable ClusterManifest readFirstManifest(BackupState state) throws IOException {
    ClusterManifest manifest = null;
    for (int index = 0; manifest == null && index < state.segmentCount(); index++) {
      manifest = readSegment(state.id(), index).manifest();
    }
    return manifest;
  }

  /** Makes the head name every segment of {@code state}, before a writer continues it. */
  public void repairHead(BackupState state) throws IOException {
    writeHead(state.id(), state.segmentCount());
  }

  /**
   * After a {@link RetainedVersionsException}, the ID stays listed, and the call can be repeated.
   */
  public void deleteBackup(String id) throws IOException {
    if (!hasDeletionFile(id)) {
      store.replaceFile(id + "/" + DELETION_FILE, new byte[0]);
    }
    store.deleteFiles(id, Lists.subtract(store.listFiles(id), List.of(DELETION_FILE)));
    store.deleteOldVersions(id);
    store.deleteFiles(id, List.of(DELETION_FILE));
    store.deleteOldVersions(id);
  }

  public boolean hasDeletionFile(String id) throws IOException {
    return store.hasFile(id + "/" + DELETION_FILE);
  }

  @Override
  public void close() {
    store.close();
  }

  /** Returns whether the deletion of the backup has started or ended. */
  private boolean isDeleted(String id) throws IOException {
    return hasDeletionFile(id) || store.listFiles(id).isEmpty();
  }

  private void requireSegment(String id, int index) throws IOException {
    String name = formatName(id, index);
    if (!store.hasFile(name)) {
      throw new DamagedBackupException(
          name, "has disappeared from " + store.getLocation() + "; was it unmounted or emptied?");
    }
  }

  private void writeHead(String id, int segmentCount) throws IOException {
    String name = id + "/" + HEAD_FILE;
    store.replaceFile(name, key.encryptFile(name, new ByteWriter().writeVarint(segmentCount)));
  }

  private Segment readSegment(String id, int index) throws IOException {
    String name = formatName(id, index);
    try {
      return Segment.decode(decryptFile(name, store.readFile(name)));
    } catch (MalformedDataException e) {
      throw new DamagedBackupException(
          name, "is not in a format of this release: " + e.getMessage());
    }
  }

  private byte[] decryptFile(String name, byte @Nullable [] file) throws IOException {
    if (file == null) {
      throw new DamagedBackupException(name, "is missing");
    }
    return key.decryptFile(name, file);
  }

  private static String formatName(String id, int index) {
    return String.format(Locale.ROOT, "%s/%09d", id, index);
  }
}
