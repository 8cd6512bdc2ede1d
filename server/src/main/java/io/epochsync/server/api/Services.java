package io.epochsync.server.api;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.AttachmentService;
import io.epochsync.cluster.api.ClusterMode;
import io.epochsync.cluster.api.ClusterService;
import io.epochsync.cluster.api.ExportService;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.ReportService;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.runtime.Readiness;
import io.epochsync.protocol.ApiException;
import io.epochsync.server.files.FileServices;
import io.epochsync.server.policy.WritePolicy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the routes call. A supplier throws {@link ApiException} while the node has not joined its
 * cluster, so it is called for each request.
 *
 * @param files null if the node has no file store
 * @param operatorCheck does what {@link AdminService#authorizeOperator} does, also while the node
 *     refuses calls for data
 * @param modeCheck throws {@link ApiException} if the node's mode precedes the given one
 */
public record Services(
    Supplier<SyncService> sync,
    Supplier<AdminService> admin,
    Supplier<ReportService> reports,
    Supplier<HeldWriteService> heldWrites,
    Supplier<ExportService> export,
    Supplier<AttachmentService> attachments,
    @Nullable FileServices files,
    Supplier<ClusterService> cluster,
    Supplier<WritePolicy> policy,
    OperatorCheck operatorCheck,
    Consumer<ClusterMode> modeCheck,
    Supplier<Readiness> readiness,
    Supplier<List<String>> nodeUrls) {
  /** See {@link AdminService#authorizeOperator}. */
  public interface OperatorCheck {
    CompletableFuture<Void> authorizeOperator(
        String user, long timeoutMillis, boolean needsController);
  }
}
