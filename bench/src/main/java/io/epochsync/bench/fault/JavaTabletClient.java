package io.epochsync.bench.fault;

import static java.util.Objects.requireNonNull;

import io.epochsync.bench.fault.HistoryEntry.KeyedWrite;
import io.epochsync.bench.fault.HistoryEntry.Outcome;
import io.epochsync.bench.fault.HistoryEntry.ShownPatient;
import io.epochsync.client.ClientConfig;
import io.epochsync.client.Edit;
import io.epochsync.client.PatientView;
import io.epochsync.client.SyncClient;
import io.epochsync.client.SyncException;
import io.epochsync.client.SyncListener;
import io.epochsync.client.runtime.TrustStores;
import io.epochsync.client.sqlite.SqliteStorage;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The Java client on SQLite. */
final class JavaTabletClient implements TabletClient, SyncListener {
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(30);

  private final SyncClient client;
  private final Map<String, Outcome> outcomesByKey = new ConcurrentHashMap<>();
  private String latestKey = "";
  private volatile @Nullable String gapDetail;

  JavaTabletClient(List<String> urls, @Nullable Path authorityFile, String token, Path storeFile)
      throws IOException {
    ClientConfig config = ClientConfig.of(urls, () -> token);
    if (authorityFile == null) {
      client = SyncClient.open(config, SqliteStorage.open(storeFile));
    } else {
      try (InputStream pem = Files.newInputStream(authorityFile)) {
        client = SyncClient.open(config, SqliteStorage.open(storeFile), TrustStores.readPem(pem));
      } catch (GeneralSecurityException error) {
        throw new IOException("cannot read the certificates in " + authorityFile, error);
      }
    }
    client.addListener(this);
  }

  @Override
  public void onWriteResolved(LocalWrite write) {
    outcomesByKey.putIfAbsent(write.mutation().key(), Outcome.of(requireNonNull(write.result())));
  }

  @Override
  public void onGap(String team, String patient, String detail) {
    gapDetail = patient + " of " + team + ": " + detail;
  }

  @Override
  public QueuedWrite writeChart(
      String patient, Map<String, String> fields, boolean holdOnConflict) {
    PatientView view = client.getPatient(patient).orElseThrow();
    Edit edit = view.createEdit(createOperation(KeyedWrite.CHART, fields, Edit::createTextField));
    latestKey = client.write(holdOnConflict ? edit : edit.overwriteOnConflict());
    return new QueuedWrite(latestKey, view.version().getNumber());
  }

  @Override
  public @Nullable SyncResult runSync() {
    try {
      client.sync(SYNC_TIMEOUT).join();
    } catch (CompletionException error) {
      if (error.getCause() instanceof SyncException) {
        return null;
      }
      throw error;
    }
    if (gapDetail != null) {
      throw new IllegalStateException("the Java client found a gap in " + gapDetail);
    }
    return new SyncResult(
        client.listTeams().stream()
            .flatMap(team -> client.listPatients(team).stream())
            .distinct()
            .map(this::readPatient)
            .toList(),
        outcomesByKey.get(latestKey));
  }

  @Override
  public void close() {
    client.close();
  }

  private ShownPatient readPatient(String patient) {
    PatientView view = client.getPatient(patient).orElseThrow();
    return new ShownPatient(
        patient,
        view.version().getNumber(),
        view.records().entrySet().stream()
            .map(record -> createOperation(record.getKey(), record.getValue(), Field::of))
            .map(RecordEdit::of)
            .toList());
  }

  private static Operation createOperation(
      String record, Map<String, String> values, BiFunction<String, String, Field> fieldFactory) {
    return Operation.create(
        record,
        values.entrySet().stream()
            .map(value -> fieldFactory.apply(value.getKey(), value.getValue()))
            .toArray(Field[]::new));
  }
}
