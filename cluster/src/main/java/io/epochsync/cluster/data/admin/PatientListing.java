package io.epochsync.cluster.data.admin;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.core.directory.Directory;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Merges the patients of all directories, in ID order. */
public final class PatientListing {
  public static final PartitionCall<Query, Patients> LIST =
      PartitionCall.createQuery(
          RpcTypes.LIST_DIRECTORY_PATIENTS,
          Query.class,
          Patients.class,
          (state, query) ->
              new Patients(
                  state
                      .getDirectory()
                      .streamPatientsAfter(query.after)
                      .limit(query.limit)
                      .toList()));

  record Query(String after, int limit) {}

  record Patients(List<Directory.PatientListing> items) {}

  private PatientListing() {}

  /** Purged patients are dropped after the merge, so that the work for one page is bounded. */
  static CompletableFuture<AdminService.Listing<Directory.PatientListing>> listPatients(
      ClusterView view, ListingCalls calls, String after, int limit) {
    MergedListing listing = new MergedListing(limit, view.getPartitionCount());
    int partitionLimit = listing.getPartitionLimit();
    return calls
        .callAllLeaders(LIST, new Query(after, partitionLimit))
        .thenApply(
            responses ->
                responses.stream()
                    .map(
                        part ->
                            MergedListing.Part.ofPrefix(
                                part.items, part.items.size() == partitionLimit))
                    .toList())
        .thenApply(
            parts ->
                listing.mergeParts(
                    parts,
                    Comparator.comparing(Directory.PatientListing::patient),
                    _ -> 0,
                    Directory.PatientListing::patient))
        .thenApply(
            page ->
                new AdminService.Listing<>(
                    page.items().stream().filter(item -> !item.entry().isPurged()).toList(),
                    page.next()))
        .thenApply(calls::addUnavailablePartitions);
  }
}
