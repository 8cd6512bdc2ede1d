package io.epochsync.backup;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.backup.archive.Archive;
import io.epochsync.backup.archive.BackupKey;
import io.epochsync.backup.archive.BackupState;
import io.epochsync.backup.restore.Restorer;
import io.epochsync.backup.writer.BackupRunner;
import io.epochsync.core.command.Command;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.core.testing.Conditions;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.core.testing.SyncRecorder;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.filestore.FileStore;
import io.epochsync.filestore.RetainedVersionsException;
import io.epochsync.filestore.Tasks;
import io.epochsync.protocol.ByteWriter;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BackupTest {
  private static final Duration DAY = Duration.ofDays(1);

  private final InMemoryCluster source = new InMemoryCluster();
  private final InMemoryCluster target = InMemoryCluster.createEmpty();

  private final Path directory;
  private final Archive archive;
  private Duration interval = DAY;

  BackupTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    archive = openArchive();
    source.partitions.assignPatient("p1", SOUTH);
    source.writeRecord("p1", "chart");
  }

  @Test
  void archivesAPatientThatMovesBetweenTheSnapshotsOfTwoStreams() throws Exception {
    CompletableFuture<Void> move = new CompletableFuture<>();
    source.interceptor =
        cursor -> {
          if (cursor.stream() == SOUTH.partition()) {
            move.join();
          } else if (cursor.stream() == NORTH.partition() && !cursor.isInSnapshot()) {
            synchronized (source) {
              source.partitions.assignPatient("p1", NORTH);
            }
            move.complete(null);
          }
        };

    runOnce(DAY);
    restoreBackup(archive);

    assertThat(target.listRecords("p1")).containsExactly("chart");
    assertThat(MarkerScanner.findMarkers(directory)).isEmpty();
  }

  @Test
  void resumesAnInterruptedSnapshotAndThenItsChanges() throws Exception {
    source.interceptor =
        cursor -> {
          if (cursor.stream() == SOUTH.partition()) {
            Tasks.sleepMillis(Conditions.TIMEOUT.toMillis());
          }
        };
    interruptRunWhen(() -> !archive.listIds().isEmpty() && readNewestState() != null);
    assertThatThrownBy(() -> restoreBackup(archive)).hasMessageContaining("no complete backup");
    source.interceptor = _ -> {};

    interruptRunWhen(() -> readNewestState().isComplete());
    source.writeRecord("p1", "visit");
    archiveChanges();
    restoreBackup(archive);

    assertThat(archive.listIds()).hasSize(1);
    assertThat(target.listRecords("p1")).containsExactly("chart", "visit");
  }

  @Test
  void startsANewBackupWhenACursorHasExpired() throws Exception {
    runOnce(DAY);
    source.partitions.commitCommand(SOUTH.partition(), new Command.SetExport(false));
    source.writeRecord("p1", "visit");

    interruptRunWhen(() -> archive.listIds().size() == 2 && isNewestComplete());
    restoreBackup(archive);

    assertThat(source.readManifest().restores()).isEmpty();
    assertThat(target.listRecords("p1")).containsExactly("chart", "visit");
  }

  @Test
  void archivesNoPageOfTheNewHistoryAfterAnUndeclaredRestore() throws Exception {
    runOnce(DAY);
    String id = archive.listIds().getFirst();
    Runnable restoreDisks = source.copyDisks();
    source.writeRecord("p1", "lost");
    archiveChanges();
    restoreDisks.run();
    source.writeRecord("p1", "replacement");
    source.partitions.assignPatient("p1", NORTH);
    source.writeRecord("p1", "new");

    // Only the stream of SOUTH has a lost cursor, and it answers several rounds after the others.
    CountDownLatch rounds = new CountDownLatch(4);
    source.manifestListener = rounds::countDown;
    source.interceptor =
        cursor -> {
          if (cursor.stream() == SOUTH.partition()) {
            while (rounds.getCount() > 0) {
              Tasks.sleepMillis(10);
            }
          }
        };
    interruptRunWhen(() -> archive.listIds().size() == 2);
    new Restorer(archive, archive.readState(id), target, _ -> {}).restoreBackup(directory);

    assertThat(target.listRecords("p1")).containsExactly("chart", "lost");
  }

  @Test
  void archivesANewTermWhileAnotherPartitionIsUnavailable() throws Exception {
    interruptRunAfter(
        () -> {
          Conditions.waitUntil("the backup is complete", this::isNewestComplete);
          long byteCount = readNewestState().rawBytes();
          synchronized (source) {
            source.interceptor =
                cursor -> {
                  if (cursor.stream() == NORTH.partition()) {
                    Tasks.sleepMillis(Long.MAX_VALUE);
                  }
                };
            source.partitions.commitCommand(SOUTH.partition(), new Command.StartTerm(1000));
            source.writeRecord("p1", "visit");
          }
          return () -> readNewestState().rawBytes() > byteCount;
        });
    restoreBackup(archive);

    assertThat(target.listRecords("p1")).containsExactly("chart", "visit");
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void declaresARestoreUnlessTheOperatorHas(boolean isContinuous, boolean isDeclared)
      throws Exception {
    Runnable restoreDisks = source.copyDisks();
    runOnce(DAY);
    String id = archive.listIds().getFirst();
    restoreDisks.run();
    if (isDeclared) {
      source.declareRestore("operator");
    }

    if (isContinuous) {
      interruptRunWhen(() -> archive.listIds().size() == 2);
    }
    runOnce(DAY);

    assertThat(source.readManifest().restores())
        .extracting(ClusterManifest.Restore::name)
        .containsExactly(isDeclared ? "operator" : "detected-by-" + id);
  }

  @Test
  void continuesWithoutADeclarationAfterARestart() throws Exception {
    runOnce(DAY);
    source.copyDisks().run();
    source.writeRecord("p1", "visit");

    archiveChanges();
    restoreBackup(archive);

    assertThat(source.readManifest().restores()).isEmpty();
    assertThat(archive.listIds()).hasSize(1);
    assertThat(target.listRecords("p1")).containsExactly("chart", "visit");
  }

  @Test
  void deletesExpiredBackupsButNeverTheNewestComplete() throws Exception {
    runOnce(DAY);
    runOnce(Duration.ZERO);
    List<String> ids = archive.listIds();
    assertThat(ids).hasSize(2);

    runOnce(Duration.ZERO);

    assertThat(archive.listIds()).hasSize(2).contains(ids.getFirst()).doesNotContain(ids.getLast());
    assertThat(source.report.backups()).hasSize(2);
  }

  @Test
  void reportsNoExpiryBeforeTheNextSnapshotCanBeComplete() throws Exception {
    runOnce(Duration.ofHours(1));

    BackupCatalog.Backup backup = source.report.backups().getFirst();
    assertThat(backup.expiresMillis() - backup.startedMillis()).isEqualTo(2 * DAY.toMillis());
  }

  @Test
  void postponesTheExpiryWhileTheNextSnapshotIsLate() throws Exception {
    runOnce(Duration.ZERO);
    source.interceptor =
        cursor -> {
          if (cursor.isInSnapshot()) {
            Tasks.sleepMillis(Long.MAX_VALUE);
          }
        };
    interval = Duration.ofMillis(10);

    archiveChanges();

    assertThat(source.report.backups())
        .hasSize(2)
        .allMatch(backup -> backup.expiresMillis() > source.report.archivedMillis());
  }

  @Test
  void resumesAnInterruptedRestore() throws Exception {
    runOnce(DAY);
    target.interceptor =
        _ -> {
          if (target.readManifest().progress().finishedPartCount()
              == TestCluster.PARTITION_COUNT + 1) {
            throw new IOException("connection lost");
          }
        };
    assertThatThrownBy(() -> restoreBackup(archive)).hasMessage("connection lost");
    target.interceptor = _ -> {};
    int batchCount = target.batchCount;

    restoreBackup(archive);

    assertThat(target.batchCount - batchCount)
        .as("only the ends")
        .isEqualTo(TestCluster.PARTITION_COUNT);
    assertThat(target.readManifest().progress().isFinished()).isTrue();
    assertThat(target.listRecords("p1")).containsExactly("chart");
  }

  @Test
  void reportsEachDamageBeforeItRestoresAnything() throws Exception {
    runOnce(DAY);
    Path backup = directory.resolve(archive.listIds().getFirst());
    List<Path> files;
    try (Stream<Path> entries = Files.list(backup)) {
      files = entries.sorted().toList();
    }
    assertThat(files).hasSizeGreaterThan(2);

    for (Path file : files) {
      byte[] content = Files.readAllBytes(file);
      byte[] altered = content.clone();
      altered[content.length / 2] ^= 1;
      assertRefused(Files.write(file, altered), "is truncated or altered");
      assertRefused(Files.write(file, Arrays.copyOf(content, content.length - 1)), "is truncated");
      Files.copy(
          files.get((files.indexOf(file) + 1) % files.size()),
          file,
          StandardCopyOption.REPLACE_EXISTING);
      assertRefused(file, "cannot be decrypted");
      Files.delete(file);
      assertRefused(file, "is missing");
      Files.write(file, content);
    }
    Archive withOtherKey = openArchive();
    assertThatThrownBy(() -> restoreBackup(withOtherKey)).hasMessageContaining("the key is wrong");
    assertThatThrownBy(() -> createRunner(withOtherKey, DAY, false).run())
        .hasMessageContaining("the key is wrong");
    assertThat(target.readManifest().progress().source()).isEmpty();
    assertThat(target.batchCount).isZero();
  }

  @Test
  void refusesASecondWriterOfOneBackup() throws Exception {
    runOnce(DAY);
    BackupState state = readNewestState();
    BackupState next = state.advance(0, true, state.manifestMillis(), state.streams());
    archive.appendSegment(next, null, new ByteWriter());

    assertThatThrownBy(() -> archive.appendSegment(next, null, new ByteWriter()))
        .hasMessageContaining("is another backup writing");
  }

  @Test
  void syncsTheEntriesOfANewTargetAndOfADeletedBackup() throws Exception {
    Path root = directory.resolve("volume/target");
    FileStore store = FileStore.open(root.toString());

    assertThat(SyncRecorder.listSyncedPaths(() -> store.lockForWriting().close()))
        .contains(directory, root.getParent());
    store.createFile("backup/segment", new byte[1]);
    assertThat(SyncRecorder.listSyncedPaths(() -> store.deleteFiles("backup", List.of("segment"))))
        .contains(root);
  }

  @Test
  void refusesAClusterThatWasNotCreatedForTheBackup() throws Exception {
    runOnce(DAY);

    assertThatThrownBy(
            () ->
                new Restorer(archive, readNewestState(), source, _ -> {}).restoreBackup(directory))
        .hasMessageContaining("cluster.restoreDataId: \"000000000000002a\"");
  }

  @Test
  void reportsATargetUnderOneNameThatNoOtherAtItsPathHas() throws Exception {
    runOnce(DAY);
    String name = source.report.target();
    runOnce(DAY);
    assertThat(source.report.target()).isEqualTo(name);

    for (String child : archive.store().listDirectories()) {
      archive.store().deleteFiles(child, archive.store().listFiles(child));
    }
    runOnce(DAY);

    assertThat(source.report.target()).startsWith(directory.toString()).isNotEqualTo(name);
  }

  @Test
  void reportsACopyUnderAnotherIdAndARenamedTargetUnderItsOwn(@TempDir Path parent)
      throws Exception {
    runOnce(DAY);
    String id = source.report.target().substring(directory.toString().length());
    Path copy = parent.resolve("copy");
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.toList()) {
        Files.copy(
            file, copy.resolve(directory.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    Path renamed = Files.move(directory, parent.resolve("renamed"));

    createRunner(new Archive(FileStore.open(copy.toString()), archive.key()), DAY, false).run();
    assertThat(source.report.target()).startsWith(copy.toString()).doesNotEndWith(id);

    createRunner(new Archive(FileStore.open(renamed.toString()), archive.key()), DAY, false).run();
    assertThat(source.report.target()).isEqualTo(renamed + id);
  }

  @Test
  void idOfAnUpgradedTargetNamesItsOldestBackupAfterThatIsDeleted() throws Exception {
    runOnce(Duration.ZERO);
    BackupState oldest = readNewestState();
    Files.delete(directory.resolve(".target/id"));

    runOnce(DAY);
    runOnce(DAY);

    assertThat(archive.listIds()).doesNotContain(oldest.id());
    assertThat(source.report.target())
        .endsWith(BackupCatalog.formatIdSuffix(oldest.startedMillis()));
  }

  @Test
  void reportsAnExpiredBackupUntilItsOldVersionsAreDeleted() throws Exception {
    runOnce(Duration.ZERO);
    long startedMillis = readNewestState().startedMillis();
    AtomicBoolean isLocked = new AtomicBoolean(true);
    AtomicInteger refusalCount = new AtomicInteger();
    Archive versioned =
        interceptFiles(
            (method, name) -> {
              if (method.equals("deleteOldVersions") && isLocked.get()) {
                refusalCount.incrementAndGet();
                throw new RetainedVersionsException(name, new IOException("access denied"));
              }
            });
    Callable<Boolean> isReported =
        () ->
            source.report.backups().stream()
                .anyMatch(backup -> backup.startedMillis() <= startedMillis + 1);

    createRunner(versioned, DAY, false).run();
    assertThat(isReported.call()).isTrue();

    interval = Duration.ofMillis(500);
    interruptRunAfter(
        createRunner(versioned, Duration.ZERO, true),
        () -> {
          Conditions.waitUntil("the restarted run retries", () -> refusalCount.get() > 3);
          assertThat(isReported.call()).isTrue();
          isLocked.set(false);
          return () -> !isReported.call();
        });
  }

  @Test
  void refusesASecondRunOnOneDirectory() throws Exception {
    interruptRunAfter(
        () -> {
          Conditions.waitUntil("the backup is complete", this::isNewestComplete);
          assertThatThrownBy(() -> runOnce(DAY)).hasMessageContaining("another backup is writing");
          return () -> true;
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failsIfTheTargetLosesASegment(boolean isFirstLost) throws Exception {
    runOnce(DAY);
    BackupState state = readNewestState();
    archive
        .store()
        .deleteFiles(
            state.id(), List.of("%09d".formatted(isFirstLost ? 0 : state.segmentCount() - 1)));

    BackupState next = state.advance(0, true, state.manifestMillis(), state.streams());
    assertThatThrownBy(() -> archive.appendSegment(next, null, new ByteWriter()))
        .hasMessageContaining("has disappeared from " + directory);
  }

  @Test
  void restoresAPatientWhosePurgedRecordIdsExceedARequest() throws Exception {
    for (int purge = 0; purge < 7; purge++) {
      String prefix = purge + "x".repeat(120);
      source.partitions.purgePatient(
          "p1", IntStream.range(0, 10_000).mapToObj(id -> prefix + id).toArray(String[]::new));
    }
    runOnce(DAY);

    restoreBackup(archive);

    assertThat(target.maxBatchBytes).isLessThan(8 << 20);
    assertThat(target.partitions.getTeam(SOUTH).findCopy("p1").getPurgedRecords()).hasSize(70_000);
    assertThat(target.listRecords("p1")).containsExactly("chart");
  }

  @Test
  void keepsALateNoteSettingThatChangedBetweenTwoRestores() throws Exception {
    int auditPartition = source.partitions.getDirectoryPartition("south");
    assertThat(auditPartition).isNotEqualTo(SOUTH.partition());
    source.partitions.advanceTime(DAY.toMillis());
    source.partitions.commitCommand(
        SOUTH.partition(), new Command.SetLateNotes("south", true, "a"));
    runOnce(DAY);
    restoreBackup(archive);
    // The change has an earlier time, and is archived earlier, than the restored audit event.
    target.partitions.commitCommand(
        SOUTH.partition(), new Command.SetLateNotes("south", false, "a"));
    CompletableFuture<Void> teamSnapshot = new CompletableFuture<>();
    target.interceptor =
        cursor -> {
          if (cursor.stream() == auditPartition) {
            teamSnapshot.join();
          } else if (cursor.stream() == SOUTH.partition() && !cursor.isInSnapshot()) {
            teamSnapshot.complete(null);
          }
        };
    new BackupRunner(archive, target, new BackupRunner.Policy(DAY, DAY, false), _ -> {}).run();

    InMemoryCluster third = InMemoryCluster.createEmpty();
    new Restorer(archive, readNewestState(), third, _ -> {}).restoreBackup(directory);

    assertThat(third.partitions.getTeam(SOUTH).acceptsLateNotes()).isFalse();
  }

  @Test
  void declaresTheRestoreOfACopyFromBetweenTwoDeclaredRestores() throws Exception {
    source.declareRestore("first");
    Runnable restoreDisks = source.copyDisks();
    source.declareRestore("second");
    runOnce(DAY);
    String id = archive.listIds().getFirst();
    restoreDisks.run();

    runOnce(DAY);

    assertThat(source.readManifest().restores())
        .extracting(ClusterManifest.Restore::name)
        .containsExactly("first", "detected-by-" + id);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void namesTheCompleteBackupBesideAnIncompleteOneWithLostChanges(boolean isDeclared)
      throws Exception {
    runOnce(DAY);
    Runnable restoreDisks = source.copyDisks();
    source.writeRecord("p1", "visit");
    blockStream(NORTH.partition());
    interruptRunAfter(
        createRunner(archive, DAY, false),
        () -> () -> archive.listIds().size() == 2 && readNewestState() != null);
    List<String> ids = archive.listIds();
    source.interceptor = _ -> {};
    restoreDisks.run();
    if (isDeclared) {
      source.declareRestore("drill");
    }
    List<String> messages = new CopyOnWriteArrayList<>();

    new BackupRunner(archive, source, new BackupRunner.Policy(interval, DAY, false), messages::add)
        .run();

    assertThat(String.join("\n", messages))
        .contains("--backup " + ids.getFirst(), "--backup " + ids.getLast());
  }

  @Test
  void keepsTheExpiredBackupWithTheLostChangesUntilTheClusterIsOpened() throws Exception {
    Runnable restoreDisks = source.copyDisks();
    runOnce(Duration.ZERO);
    String id = archive.listIds().getFirst();
    restoreDisks.run();

    runOnce(DAY);
    assertThat(archive.listIds()).contains(id);

    source.isClosed = false;
    runOnce(DAY);
    assertThat(archive.listIds()).doesNotContain(id);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsEveryCallUnlessTheBackupHasSeenTheClusterOpen(boolean isOpened) throws Exception {
    source.isClosed = true;
    runOnce(DAY);
    source.isClosed = !isOpened;
    archiveChanges();
    BackupState state = readNewestState();
    long expectedMillis =
        isOpened ? state.getArchivedMillis() - BackupCatalog.MAX_CLOCK_SKEW_MILLIS : 0;

    // The second attempt finds the restore finished.
    for (int attempt = 0; attempt < 2; attempt++) {
      Restorer.Result result =
          new Restorer(archive, state, target, _ -> {}).restoreBackup(directory);
      assertThat(result.repeatSinceMillis()).isEqualTo(expectedMillis);
    }
  }

  @Test
  void postponesTheExpiryWhileTheNextSnapshotCannotStart() throws Exception {
    interval = Duration.ofMillis(10);
    runOnce(Duration.ZERO);
    CompletableFuture<Long> blockedMillis = new CompletableFuture<>();
    source.snapshotListener =
        _ -> {
          blockedMillis.complete(System.currentTimeMillis());
          Tasks.sleepMillis(Long.MAX_VALUE);
        };

    interruptRunWhen(
        () ->
            blockedMillis.isDone()
                && source.report.backups().getFirst().expiresMillis() > blockedMillis.get() + 100);
  }

  @Test
  void datesABackupByTheClusterIfItsOwnClockIsAhead() throws Exception {
    runOnce(DAY);
    source.clockOffsetMillis = -Duration.ofHours(5).toMillis();

    runOnce(DAY);

    assertThat(readNewestState().startedMillis()).isLessThanOrEqualTo(source.readClockMillis());
    assertThat(source.report.backups())
        .as("both backups, which have data that is purged now")
        .filteredOn(backup -> backup.startedMillis() <= source.readClockMillis())
        .hasSize(2);
  }

  @Test
  void deletesAnExpiredBackupOnlyAfterItsLastUpload() throws Exception {
    runOnce(Duration.ZERO);
    String id = archive.listIds().getFirst();
    CompletableFuture<Void> upload = new CompletableFuture<>();
    CompletableFuture<Void> deletion = new CompletableFuture<>();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    CompletableFuture<Boolean> wasDeletedEarly = new CompletableFuture<>();
    Archive slowArchive =
        interceptFiles(
            (method, name) -> {
              if (method.equals("createFile") && name.startsWith(id)) {
                upload.complete(null);
                completion.join();
                // A deletion that does not wait for this upload starts within this time.
                deletion.copy().completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
                wasDeletedEarly.complete(deletion.isDone());
              } else if (method.equals("replaceFile") && name.equals(id + "/deleted")) {
                deletion.complete(null);
              }
            });
    source.snapshotListener = _ -> upload.join();
    BackupRunner runner =
        new BackupRunner(
            slowArchive,
            source,
            new BackupRunner.Policy(Duration.ofMillis(10), DAY, true),
            message -> {
              if (message.endsWith("is complete")) {
                completion.complete(null);
              }
            });

    interruptRunAfter(
        runner, () -> () -> wasDeletedEarly.isDone() && !archive.listIds().contains(id));

    assertThat(wasDeletedEarly).isCompletedWithValue(false);
  }

  @Test
  void verifiesTheSuccessorOfABackupThatIsDeletedMeanwhile() throws Exception {
    runOnce(Duration.ZERO);
    String id = archive.listIds().getFirst();
    AtomicBoolean isReplaced = new AtomicBoolean();
    Archive changingArchive =
        interceptFiles(
            (_, name) -> {
              if (name.equals(id + "/000000000") && !isReplaced.getAndSet(true)) {
                runOnce(DAY);
              }
            });
    List<String> problems = new ArrayList<>();

    List<BackupState> states = changingArchive.readStates(true, problems::add);

    assertThat(problems).isEmpty();
    assertThat(states).containsExactly(readNewestState());
  }

  @Test
  void resumesWhileAnotherPartitionIsUnavailable() throws Exception {
    runOnce(DAY);
    long byteCount = readNewestState().rawBytes();
    blockStream(NORTH.partition());
    source.writeRecord("p1", "visit");

    interruptRunWhen(() -> readNewestState().rawBytes() > byteCount);
    restoreBackup(archive);

    assertThat(target.listRecords("p1")).containsExactly("chart", "visit");
  }

  @Test
  void resumesOnlyWithEveryPartitionAfterANodeWasDeclaredLost() throws Exception {
    runOnce(DAY);
    BackupState state = readNewestState();
    blockStream(NORTH.partition());
    source.lostNodeCount = 1;
    source.writeRecord("p1", "visit");
    CountDownLatch rounds = new CountDownLatch(6);
    source.manifestListener = rounds::countDown;

    interruptRunWhen(() -> rounds.getCount() == 0);

    assertThat(readNewestState()).isEqualTo(state);
  }

  private void blockStream(int stream) {
    source.interceptor =
        cursor -> {
          if (cursor.stream() == stream) {
            Tasks.sleepMillis(Long.MAX_VALUE);
          }
        };
  }

  /** Returns {@link #archive} with a store that first passes each call of a file to a listener. */
  private Archive interceptFiles(FileListener listener) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (arguments != null && arguments[0] instanceof String name) {
            listener.beforeCall(method.getName(), name);
          }
          return method.invoke(archive.store(), arguments);
        };
    Object store =
        Proxy.newProxyInstance(
            FileStore.class.getClassLoader(), new Class<?>[] {FileStore.class}, handler);
    return new Archive((FileStore) store, archive.key());
  }

  private interface FileListener {
    void beforeCall(String method, String name) throws IOException;
  }

  private void assertRefused(Path file, String problem) {
    assertThatThrownBy(() -> restoreBackup(archive))
        .hasMessageContaining(directory.relativize(file) + " " + problem);
  }

  private Archive openArchive() throws IOException {
    return new Archive(
        FileStore.open(directory.toString()), BackupKey.parse(BackupKey.generateText(), "key"));
  }

  private BackupRunner createRunner(Archive files, Duration retention, boolean isContinuous) {
    return new BackupRunner(
        files, source, new BackupRunner.Policy(interval, retention, isContinuous), _ -> {});
  }

  private void runOnce(Duration retention) throws IOException {
    createRunner(archive, retention, false).run();
  }

  private void archiveChanges() throws Exception {
    long startMillis = System.currentTimeMillis();
    interruptRunWhen(() -> source.report.archivedMillis() > startMillis);
  }

  private boolean isNewestComplete() throws IOException {
    BackupState state = archive.listIds().isEmpty() ? null : readNewestState();
    return state != null && state.isComplete();
  }

  private void interruptRunWhen(Callable<Boolean> condition) throws Exception {
    interruptRunAfter(() -> condition);
  }

  /** Calls {@code action} while a backup runs, and waits for the condition that it returns. */
  private void interruptRunAfter(Callable<Callable<Boolean>> action) throws Exception {
    interruptRunAfter(createRunner(archive, DAY, true), action);
  }

  private static void interruptRunAfter(BackupRunner runner, Callable<Callable<Boolean>> action)
      throws Exception {
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<?> run =
          thread.submit(
              () -> {
                runner.run();
                return true;
              });
      try {
        Callable<Boolean> condition = action.call();
        Conditions.waitUntil("the backup advances", () -> run.isDone() || condition.call());
        assertThat(run).isNotDone();
      } finally {
        run.cancel(true);
      }
    }
  }

  private BackupState readNewestState() throws IOException {
    return archive.readState(archive.listIds().getLast());
  }

  private void restoreBackup(Archive files) throws IOException {
    new Restorer(files, Restorer.selectBackup(files, null), target, _ -> {})
        .restoreBackup(directory);
  }
}
