package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.AttachmentService;
import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.HeldWriteService.Reviewer;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionLeader;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.core.command.Command;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.directory.PurgeLedger;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.ContentSnapshot;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.AttachmentDescriptor;
import io.epochsync.protocol.Backlog;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.Tag;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds descriptors, and reads and records the progress of deletions. Owned by the event loop. */
public final class Attachments implements AttachmentService {
  public static final PartitionCall<Query, Lookup> FIND_DESCRIPTOR =
      PartitionCall.create(
          RpcTypes.FIND_ATTACHMENT, Query.class, Lookup.class, Attachments::findAtLeader);

  public static final PartitionCall<Query, PurgeCheck> CHECK_PURGE =
      PartitionCall.createQuery(
          RpcTypes.CHECK_RECORD_PURGE, Query.class, PurgeCheck.class, Attachments::checkAtHome);

  private static final int MAX_LISTED_PURGES = 16;

  private final Shard shard;
  private final EventLoop loop;
  private final ClusterView view;
  private final PartitionTable<PartitionReplica> replicas;
  private final PartitionRouter router;
  private final Directories directories;
  private final HeldWrites heldWrites;
  private final PatientRead.Factory patientReads;
  private final IntFunction<Attachments> shardServices;

  /** Which copy is read, and where in it the descriptor can be. */
  enum Source {
    /** The record in the copy of any team. */
    @Tag(0)
    TEAM_RECORD,
    /** At the home, the held write if there is a key, and otherwise the record. */
    @Tag(1)
    REVIEW,
    /** At the home, the held write if it has a descriptor, and otherwise the record. */
    @Tag(2)
    UPLOAD
  }

  record Query(String team, Address address, Source source) {}

  /** {@code hasCopy} is false while the patient moves. */
  record Lookup(boolean hasCopy, byte @Nullable [] descriptor) {
    static final Lookup MOVING = new Lookup(false, null);

    byte[] requireDescriptor(Address address) {
      if (descriptor == null) {
        throw new ApiException(
            ErrorCode.NOT_FOUND,
            "record %s of patient %s has no attachment"
                    .formatted(address.record(), address.patient())
                + (address.key() == null ? "" : " for the write " + address.key()));
      }
      return descriptor;
    }
  }

  record PurgeCheck(boolean isAtHome, boolean isPurged) {}

  /** {@code shardServices} returns the service of a shard by its index. */
  public Attachments(
      Shard shard,
      ClusterView view,
      PartitionTable<PartitionReplica> replicas,
      PartitionRouter router,
      Directories directories,
      HeldWrites heldWrites,
      PatientRead.Factory patientReads,
      IntFunction<Attachments> shardServices) {
    this.shard = shard;
    this.view = view;
    this.replicas = replicas;
    this.router = router;
    this.directories = directories;
    this.heldWrites = heldWrites;
    this.patientReads = patientReads;
    this.shardServices = shardServices;
    loop = shard.getLoop();
  }

  @Override
  public CompletableFuture<byte[]> readUploadDescriptor(Caller caller, Address address) {
    return runIfOpen(
        () ->
            requireFormerAccess(caller, address.patient())
                .thenCompose(_ -> readAtHome(address, Source.UPLOAD)));
  }

  @Override
  public CompletableFuture<Download> prepareDownload(Caller caller, Address address) {
    return runIfOpen(
        () ->
            heldWrites
                .requireSharedTeams(caller, address.patient())
                .thenCompose(teams -> prepareFromTeam(caller, address, selectLocalTeam(teams))));
  }

  @Override
  public CompletableFuture<Download> prepareReview(@Nullable Reviewer reviewer, Address address) {
    if (reviewer != null && address.key() == null) {
      throw new ApiException(ErrorCode.FORBIDDEN, "a reviewer must name a held write as key");
    }
    return heldWrites
        .authorizeReview(address.patient(), Objects.requireNonNullElse(address.key(), ""), reviewer)
        .thenCompose(
            review ->
                ApiCalls.runOnLoop(loop, () -> readAtHome(address, Source.REVIEW))
                    .thenApply(
                        descriptor ->
                            createDownload(
                                address, Source.REVIEW, descriptor, review::createQuery)));
  }

  @Override
  public CompletableFuture<Boolean> isPurged(Address address) {
    return runIfOpen(
        () ->
            // The patient had a descriptor, so it is unknown only after its purge.
            MovingPatients.ignoreUnknownPatient(
                    directories.callHomeLeader(
                        address.patient(),
                        CHECK_PURGE,
                        home -> new Query(home, address, Source.UPLOAD),
                        PurgeCheck::isAtHome))
                .thenApply(checks -> checks.isEmpty() || checks.getFirst().isPurged));
  }

  @Override
  public CompletableFuture<String> readHistoryId() {
    return runIfOpen(
        () ->
            completedFuture(
                Long.toHexString(view.getDataId()) + "-" + view.getHistory().formatId()));
  }

  @Override
  public CompletableFuture<List<Backlog>> listBacklogs() {
    return runIfOpen(
        () ->
            shard
                .callAllShards(index -> shardServices.apply(index).listShardBacklogs())
                .thenApply(lists -> lists.stream().flatMap(List::stream).toList()));
  }

  @Override
  public CompletableFuture<List<Purge>> listPurges(int partition, @Nullable Purge after) {
    return runIfOpen(
        () ->
            shard.callOwner(
                partition,
                () ->
                    shardServices
                        .apply(shard.getOwnerIndex(partition))
                        .readPurges(partition, after)));
  }

  @Override
  public CompletableFuture<?> recordDeletion(int partition, long purgeCount) {
    return runIfOpen(
        () ->
            router.callLeader(
                partition,
                PartitionLeader.EXECUTE,
                new Command.RecordAttachmentDeletion(purgeCount)));
  }

  private <T> CompletableFuture<T> runIfOpen(Supplier<CompletableFuture<T>> call) {
    return ApiCalls.runOnLoop(
        loop, () -> heldWrites.requireOpenCluster().thenCompose(_ -> call.get()));
  }

  private CompletableFuture<?> requireFormerAccess(Caller caller, String patient) {
    return directories
        .readPatients(List.of(patient))
        .thenAcceptBoth(
            directories.readUser(caller),
            (entries, user) -> {
              PatientEntry entry = entries.get(patient);
              if (entry == null || !(caller.isAdministrator() || entry.wasAccessibleTo(user))) {
                throw new ApiException(
                    ErrorCode.FORBIDDEN, "this user has never had access to patient " + patient);
              }
            });
  }

  private TeamRef selectLocalTeam(List<TeamRef> teams) {
    String localUrl = view.getClientUrl(view.getLocalNode());
    return teams.stream()
        .filter(team -> router.getReplicaUrls(team.partition()).contains(localUrl))
        .findFirst()
        .orElse(teams.getFirst());
  }

  private CompletableFuture<Download> prepareFromTeam(
      Caller caller, Address address, TeamRef team) {
    var member = new PatientRead.Member(new Author(caller.user(), caller.device()), team);
    return router
        .callLeader(
            team.partition(), FIND_DESCRIPTOR, new Query(team.name(), address, Source.TEAM_RECORD))
        .thenApply(
            lookup -> {
              if (!lookup.hasCopy) {
                throw PatientRead.createAccessChangeError(address.patient());
              }
              return createDownload(
                  address,
                  Source.TEAM_RECORD,
                  lookup.requireDescriptor(address),
                  extractor ->
                      new PatientRead.Query(
                              address.patient(), null, (_, image) -> extractor.apply(image))
                          .withMember(member));
            });
  }

  /**
   * The gate's read repeats the lookup, so that no lease or page memory waits for the file store.
   */
  private Download createDownload(
      Address address,
      Source source,
      byte[] descriptor,
      Function<Function<PatientImage, GatedResponse>, PatientRead.Query> createQuery) {
    return new Download(
        descriptor,
        (chunk, channel) -> {
          PatientRead.Query query =
              createQuery.apply(
                  image -> {
                    if (!Arrays.equals(
                        findDescriptor(image, address, source).requireDescriptor(address),
                        descriptor)) {
                      throw new ApiException(
                          ErrorCode.UNAVAILABLE, "the attachment was replaced during the download");
                    }
                    return new GatedResponse.Document(AttachmentDescriptor.CHUNK_MEDIA_TYPE, chunk);
                  });
          return patientReads.createRead(query.withResponseBytes(chunk.length), channel).start();
        });
  }

  private CompletableFuture<byte[]> readAtHome(Address address, Source source) {
    return directories
        .callHomeLeader(
            address.patient(),
            FIND_DESCRIPTOR,
            home -> new Query(home, address, source),
            Lookup::hasCopy)
        .thenApply(lookup -> lookup.requireDescriptor(address));
  }

  private CompletableFuture<List<Backlog>> listShardBacklogs() {
    return Futures.callAll(
            replicas.values().stream().filter(PartitionReplica::isLeader).toList(),
            replica ->
                replica.loader.runQuery(
                    state -> {
                      PurgeLedger ledger = state.getDirectory().getPurgeLedger();
                      return new Backlog(
                          replica.partition,
                          ledger.attachments.getPurgeCount(),
                          ledger.getPurgeCount());
                    }))
        .thenApply(
            backlogs ->
                backlogs.stream()
                    .filter(backlog -> backlog.startSequence() < backlog.endSequence())
                    .toList());
  }

  private CompletableFuture<List<Purge>> readPurges(int partition, @Nullable Purge after) {
    PartitionReplica replica = router.getReadableReplica(partition);
    return replica
        .loader
        .runQuery(
            state -> {
              PurgeLedger ledger = state.getDirectory().getPurgeLedger();
              Stream<String> ids =
                  after == null
                      ? ledger.streamIdsAfter(Long.MAX_VALUE, "")
                      : ledger.streamIdsAfter(after.fencedAtMillis(), after.id());
              return ledger.createReader(ids.limit(MAX_LISTED_PURGES).toList());
            })
        .thenCompose(
            reader ->
                replica.store.runJob(EventLoop.Priority.BULK_READ, reader.andThen(Stream::toList)));
  }

  private static PurgeCheck checkAtHome(Partition state, Query query) {
    PatientCopy home = state.findCopy(query.team, query.address.patient());
    return home == null || home.getRole() == PatientCopy.Role.MIRROR
        ? new PurgeCheck(false, false)
        : new PurgeCheck(true, home.getPurgedRecords().contains(query.address.record()));
  }

  private static CompletableFuture<Lookup> findAtLeader(PartitionReplica replica, Query query) {
    return replica
        .getGroup()
        .confirmLeadership()
        .thenCompose(_ -> replica.loader.findCopy(query.team, query.address.patient()))
        .thenCompose(
            found -> {
              PatientCopy copy = found.orElse(null);
              if (copy == null
                  || (query.source != Source.TEAM_RECORD
                      && copy.getRole() == PatientCopy.Role.MIRROR)) {
                return completedFuture(Lookup.MOVING);
              }
              ContentSnapshot snapshot = copy.createSnapshot();
              return replica.loader.readContent(
                  copy.estimateLoadBytes(),
                  store ->
                      Objects.requireNonNullElse(
                          snapshot.readImage(
                              store,
                              PatientImage.Scope.RECORDS_AND_LEDGER,
                              image -> findDescriptor(image, query.address, query.source)),
                          Lookup.MOVING));
            });
  }

  private static Lookup findDescriptor(PatientImage image, Address address, Source source) {
    String record = address.record();
    String key = address.key();
    if (key != null) {
      List<HeldMutation> held = image.readHeldMutations(List.of(key));
      byte[] descriptor = held.isEmpty() ? null : findField(held.getFirst().operations(), record);
      if (descriptor != null || source == Source.REVIEW) {
        return new Lookup(true, descriptor);
      }
    }
    return new Lookup(true, findField(image.encodeRecords(List.of(record)), record));
  }

  /** Returns the last descriptor that {@code operations} set in {@code record}, or null. */
  private static byte @Nullable [] findField(Operations operations, String record) {
    byte[] descriptor = null;
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      boolean isRecord = scanner.getRecord().equals(record);
      while (isRecord && scanner.nextField()) {
        if (!scanner.isUnset() && scanner.getFieldName().equals(AttachmentDescriptor.FIELD)) {
          descriptor = scanner.getJson();
        }
      }
    }
    return descriptor;
  }
}
