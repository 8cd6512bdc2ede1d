package io.epochsync.server.config;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.sun.management.UnixOperatingSystemMXBean;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.cluster.runtime.ControlConfig;
import io.epochsync.cluster.runtime.MemoryGrant;
import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.protocol.Identifiers;
import io.epochsync.protocol.ScratchBudget;
import io.epochsync.storage.RocksStoreProvider;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The validated content of {@code node.yaml}. {@link ConfigLoader} supplies the defaults.
 *
 * @param tls null only if the node listens on loopback addresses alone
 */
public record NodeConfig(
    int nodeId,
    Path dataDirectory,
    @Nullable Path pidFile,
    String zone,
    Client client,
    Peer peer,
    Cluster cluster,
    Auth auth,
    Policy policy,
    @Nullable Tls tls,
    Cors cors,
    Limits limits,
    Threads threads,
    FileSettings files,
    @Nullable Boolean warmUp) {

  public NodeConfig {
    requireRange("nodeId", nodeId, 0, Short.MAX_VALUE);
    requirePresent("dataDirectory", dataDirectory);
    requirePresent("client", client);
    requirePresent("peer", peer);
    if (policy.file() != null && auth.deviceRoleClaim() == null) {
      throw new ConfigException(
          "auth.deviceRoleClaim is required with policy.file and auth.jwksUrl; name the claim with the roles of a tablet's user");
    }
    if (tls == null) {
      requireLoopback("client.listen", client.listen());
      requireLoopback("peer.listen", peer.listen());
    }
  }

  /** Returns the base URL at which clients reach this node. */
  public String getClientUrl() {
    URI url = client.advertisedUrl();
    return url != null ? url.toString() : (tls == null ? "http://" : "https://") + client.listen();
  }

  /**
   * Returns whether the node compiles the code of a storm after its start. On loopback it is off by
   * default, because it takes several minutes of CPU time that tests and development do not get
   * back. Enable it there for measurements. See journal/jit-warm-up.md.
   */
  public boolean isWarmUpEnabled() {
    return warmUp != null ? warmUp : !(client.listen().isLoopback() && peer.listen().isLoopback());
  }

  /** Returns the settings of the {@code cluster} module. */
  public ClusterNodeConfig toClusterConfig(MemoryPool memory) {
    ControlConfig control =
        new ControlConfig(
            ControlConfig.DEFAULT.heartbeatMillis(),
            cluster.replacementTimeoutSeconds() * 1000L,
            cluster.maxMovesPerNode(),
            cluster.loadWindowSeconds() * 1000L,
            ControlConfig.DEFAULT.handoverTimeoutMillis());
    ConsensusConfig consensus =
        ConsensusConfig.DEFAULT.withResourceLimits(
            (long) cluster.transferMegabytesPerSecond() << 20,
            memory.getGrantedBytes(MemoryGrant.LOG) / 2);
    return new ClusterNodeConfig(
        nodeId,
        peer.getReachableAddress().toString(),
        getClientUrl(),
        zone,
        cluster.spare(),
        cluster.seeds().stream().map(Address::toString).toList(),
        cluster.partitions(),
        cluster.replicas(),
        cluster.restoreDataId() == null
            ? 0
            : HexFormat.fromHexDigitsToLong(cluster.restoreDataId()),
        cluster.restoreName(),
        control,
        consensus);
  }

  /** Where the node serves the HTTP API. */
  public record Client(Address listen, @Nullable URI advertisedUrl) {
    public Client {
      requirePresent("client.listen", listen);
      if (advertisedUrl == null) {
        requireSpecific("client.advertisedUrl", listen);
      } else if (!advertisedUrl.toString().matches("https?://[^/?#]+")) {
        throw new ConfigException(
            "client.advertisedUrl is '"
                + advertisedUrl
                + "', expected http(s)://HOST[:PORT] without a path");
      }
    }
  }

  /** Where the node accepts connections from other nodes. */
  public record Peer(Address listen, @Nullable Address advertisedAddress) {
    public Peer {
      requirePresent("peer.listen", listen);
      if (advertisedAddress == null) {
        requireSpecific("peer.advertisedAddress", listen);
      }
    }

    public Address getReachableAddress() {
      return advertisedAddress != null ? advertisedAddress : listen;
    }
  }

  /**
   * How the node finds its cluster. {@code partitions} and {@code replicas} apply only when the
   * cluster is created.
   *
   * @param seeds the peer addresses of the founding nodes
   * @param restoreName declares, once for each name, that the disks were restored from copies
   */
  public record Cluster(
      List<Address> seeds,
      int partitions,
      int replicas,
      boolean spare,
      int replacementTimeoutSeconds,
      int maxMovesPerNode,
      int loadWindowSeconds,
      int transferMegabytesPerSecond,
      int retentionHours,
      int sweepDelayMinutes,
      @Nullable String restoreName,
      @Nullable String restoreDataId) {
    public Cluster {
      requirePresent("cluster.seeds", seeds);
      requireRange("the length of cluster.seeds", seeds.size(), 1, Short.MAX_VALUE);
      requireRange("cluster.partitions", partitions, 1, 4096);
      if (replicas != 1 && replicas != 3 && replicas != 5) {
        throw new ConfigException("cluster.replicas is " + replicas + ", expected 1, 3 or 5");
      }
      requireAtLeast("cluster.replacementTimeoutSeconds", replacementTimeoutSeconds, 5);
      requireAtLeast("cluster.maxMovesPerNode", maxMovesPerNode, 1);
      requireAtLeast("cluster.loadWindowSeconds", loadWindowSeconds, 5);
      requireAtLeast("cluster.transferMegabytesPerSecond", transferMegabytesPerSecond, 1);
      requireAtLeast("cluster.retentionHours", retentionHours, 1);
      requireRange("cluster.sweepDelayMinutes", sweepDelayMinutes, 0, 24 * 60);
      if (restoreDataId != null && !restoreDataId.matches("(?!0{16})[0-7][0-9a-f]{15}")) {
        throw new ConfigException(
            "cluster.restoreDataId is "
                + restoreDataId
                + ", expected the data ID that 'epochsync backup list' shows, in quotes");
      }
      if (restoreName != null && !Identifiers.isValid(restoreName)) {
        throw new ConfigException(
            "cluster.restoreName is '"
                + restoreName
                + "', expected an ID such as restore-2027-03-02");
      }
      seeds = List.copyOf(seeds);
    }
  }

  /**
   * How tokens are verified: with a shared secret or with a JWKS, never both.
   *
   * @param jwksUrl an {@code https:} or {@code file:} URL, or an {@code http:} URL on loopback
   * @param roles the scopes of each value of {@code roleClaim}. If it is empty, the values are
   *     scopes.
   */
  public record Auth(
      @Nullable Path secretFile,
      @Nullable URI jwksUrl,
      @Nullable String issuer,
      @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY) List<String> audience,
      @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
          List<String> adminAudience,
      String userClaim,
      String deviceClaim,
      String roleClaim,
      @Nullable String deviceRoleClaim,
      Map<String, List<String>> roles,
      int jwksRefreshSeconds,
      int cachedTokenCount) {
    /** Only a shared secret has this default. With a JWKS, users may be able to edit the claim. */
    public static final String DEFAULT_DEVICE_ROLE_CLAIM = "roles";

    public Auth {
      if ((secretFile == null) == (jwksUrl == null)) {
        throw new ConfigException("exactly one of auth.secretFile and auth.jwksUrl must be set");
      }
      requireAtLeast("the length of auth.audience", audience.size(), 1);
      adminAudience = adminAudience.isEmpty() ? audience : adminAudience;
      if (jwksUrl != null && roleClaim == null) {
        throw new ConfigException(
            "auth.roleClaim is required with auth.jwksUrl; name a claim whose values a user cannot request, as docs/operations/identity.md shows");
      }
      roleClaim = Objects.requireNonNullElse(roleClaim, "scope");
      if (deviceRoleClaim == null && jwksUrl == null) {
        deviceRoleClaim = DEFAULT_DEVICE_ROLE_CLAIM;
      }
      roles.forEach((role, scopes) -> requirePresent("auth.roles." + role, scopes));
      requireAtLeast("auth.cachedTokenCount", cachedTokenCount, 1);
      requireRange("auth.jwksRefreshSeconds", jwksRefreshSeconds, 1, 86_400);
      if (jwksUrl != null) {
        requirePresent("auth.issuer", issuer);
        String scheme = String.valueOf(jwksUrl.getScheme());
        boolean isLocalHttp =
            scheme.equals("http")
                && jwksUrl.getHost() != null
                && new Address(jwksUrl.getHost(), 0).isLoopback();
        if (!scheme.equals("https") && !scheme.equals("file") && !isLocalHttp) {
          throw new ConfigException(
              "auth.jwksUrl is '" + jwksUrl + "', expected an https: or file: URL");
        }
      }
    }
  }

  /** {@code file} has the write rules. Without it, there are none. */
  public record Policy(@Nullable Path file) {}

  /**
   * PEM files for TLS. Peers must present a certificate signed by {@code authorityFile}.
   *
   * @param clientCertificateFile what tablets see instead of {@code certificateFile}
   */
  public record Tls(
      Path certificateFile,
      Path keyFile,
      Path authorityFile,
      @Nullable Path clientCertificateFile,
      @Nullable Path clientKeyFile) {
    public Tls {
      requirePresent("tls.certificateFile", certificateFile);
      requirePresent("tls.keyFile", keyFile);
      requirePresent("tls.authorityFile", authorityFile);
      if ((clientCertificateFile == null) != (clientKeyFile == null)) {
        throw new ConfigException(
            "tls.clientCertificateFile and tls.clientKeyFile must be set together");
      }
    }
  }

  /**
   * The file store of reference data and attachments.
   *
   * @param location a directory that all nodes share, {@code s3://BUCKET/PREFIX}, or null for none
   */
  public record FileSettings(
      @Nullable String location,
      int pollSeconds,
      int deletionDelaySeconds,
      int uploadMegabytesPerDevicePerDay) {
    public FileSettings {
      if (location != null && location.contains("://") && !location.matches("s3://[^/]+(/.*)?")) {
        throw new ConfigException(
            "files.location is '" + location + "', expected a directory or s3://BUCKET/PREFIX");
      }
      requireRange("files.pollSeconds", pollSeconds, 1, 3600);
      requireRange("files.deletionDelaySeconds", deletionDelaySeconds, 0, 86_400);
      requireAtLeast("files.uploadMegabytesPerDevicePerDay", uploadMegabytesPerDevicePerDay, 1);
    }
  }

  /** The browser origins that may call the API; {@code *} stands for any. */
  public record Cors(List<String> allowedOrigins) {
    public Cors {
      allowedOrigins = List.copyOf(allowedOrigins);
      for (String origin : allowedOrigins) {
        if (!origin.matches("\\*|[a-z][a-z0-9+.-]*://[^/?#\\s]+")) {
          throw new ConfigException(
              "cors.allowedOrigins has '" + origin + "', expected * or SCHEME://HOST[:PORT]");
        }
      }
    }
  }

  /** Bounds on what clients can consume. A size of 0 is derived from the heap size. */
  public record Limits(
      int maxConnections,
      int maxCatchUps,
      int maxConnectionsPerDevice,
      int requestsPerSecondPerDevice,
      int inFlightRequestMegabytes,
      int inFlightResponseMegabytes,
      int cacheMegabytes,
      int readTimeoutSeconds,
      int writeTimeoutSeconds,
      int idleTimeoutSeconds,
      int minBytesPerSecond,
      int createdPatientsPerDevicePerDay,
      int heldWritesPerDevicePerDay,
      int minFreeDiskMegabytes) {
    private static final int HEAP_BYTES_PER_CONNECTION = 64 << 10;

    /** Their pushes start within the deadline of a push. See journal/connection-limit.md. */
    private static final int CATCH_UPS_PER_CORE = 1_250;

    /** A tablet pushes and pulls at the same time, and live requests need connections too. */
    private static final int CONNECTIONS_PER_CATCH_UP = 3;

    private static final int MIN_BUDGET_MEGABYTES = 16;
    private static final int MAX_CACHE_MEGABYTES = 1 << 20;
    private static final int MAX_TIMEOUT_SECONDS = 86_400;

    public Limits {
      requireAtLeast("limits.maxConnections", maxConnections, 0);
      requireAtLeast("limits.maxCatchUps", maxCatchUps, 0);
      requireAtLeast("limits.maxConnectionsPerDevice", maxConnectionsPerDevice, 1);
      requireAtLeast("limits.requestsPerSecondPerDevice", requestsPerSecondPerDevice, 1);
      requireAtLeast(
          "limits.inFlightRequestMegabytes",
          inFlightRequestMegabytes,
          inFlightRequestMegabytes == 0 ? 0 : MIN_BUDGET_MEGABYTES);
      requireAtLeast("limits.inFlightResponseMegabytes", inFlightResponseMegabytes, 0);
      requireRange("limits.cacheMegabytes", cacheMegabytes, 0, MAX_CACHE_MEGABYTES);
      requireRange("limits.readTimeoutSeconds", readTimeoutSeconds, 1, MAX_TIMEOUT_SECONDS);
      requireRange("limits.writeTimeoutSeconds", writeTimeoutSeconds, 1, MAX_TIMEOUT_SECONDS);
      requireRange("limits.idleTimeoutSeconds", idleTimeoutSeconds, 1, MAX_TIMEOUT_SECONDS);
      requireAtLeast("limits.minBytesPerSecond", minBytesPerSecond, 1);
      requireAtLeast("limits.createdPatientsPerDevicePerDay", createdPatientsPerDevicePerDay, 1);
      requireAtLeast("limits.heldWritesPerDevicePerDay", heldWritesPerDevicePerDay, 1);
      requireAtLeast("limits.minFreeDiskMegabytes", minFreeDiskMegabytes, 0);
    }

    public DataPlaneConfig.Quotas getQuotas() {
      return new DataPlaneConfig.Quotas(createdPatientsPerDevicePerDay, heldWritesPerDevicePerDay);
    }

    public long getConnectionLimit() {
      // Without a file descriptor for its log or its store, the node would halt.
      long descriptorShare =
          ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
              ? computeDescriptorShare(system.getMaxFileDescriptorCount())
              : Long.MAX_VALUE;
      return maxConnections > 0
          ? maxConnections
          : Math.min(descriptorShare, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION);
    }

    public int getCatchUpLimit() {
      return maxCatchUps > 0
          ? maxCatchUps
          : Math.clamp(
              getConnectionLimit() / CONNECTIONS_PER_CATCH_UP,
              1,
              CATCH_UPS_PER_CORE * Runtime.getRuntime().availableProcessors());
    }

    /** Leaves the store its table files, and a reserve for the log, the peers and the JVM. */
    private static long computeDescriptorShare(long descriptorLimit) {
      long reservedCount =
          Math.max(
              descriptorLimit / 5,
              RocksStoreProvider.getOpenFileLimit() + Math.min(1_024, descriptorLimit / 2));
      return descriptorLimit - reservedCount;
    }

    /** By default, the cache shrinks so that the heap and it leave a quarter of the machine. */
    private long selectCacheBytes(long heapBytes, long machineBytes) {
      return cacheMegabytes > 0
          ? (long) cacheMegabytes << 20
          : Math.clamp(
              machineBytes * 3 / 4 - heapBytes,
              heapBytes / 8,
              MemoryPool.getDefaultCacheBytes(heapBytes));
    }

    /**
     * Returns the pool for a heap of {@code heapBytes} on a machine or in a container with {@code
     * machineBytes}, or throws {@link ConfigException}.
     */
    public MemoryPool createMemoryPool(long heapBytes, long machineBytes) {
      String heapDescription = "the maximum heap size is " + (heapBytes >> 20) + " MiB";
      if (heapBytes >> 20 < MemoryPool.MIN_HEAP_MEGABYTES) {
        throw new ConfigException(
            heapDescription
                + ", expected at least "
                + MemoryPool.MIN_HEAP_MEGABYTES
                + " MiB; raise it with EPOCHSYNC_JAVA_OPTS=-Xmx1g");
      }
      Map<MemoryGrant, Long> overrides = new EnumMap<>(MemoryGrant.class);
      overrides.put(MemoryGrant.REQUESTS, (long) inFlightRequestMegabytes << 20);
      overrides.put(MemoryGrant.RESPONSES, (long) inFlightResponseMegabytes << 20);
      overrides.values().removeIf(byteCount -> byteCount == 0);
      overrides.put(MemoryGrant.CACHE, selectCacheBytes(heapBytes, machineBytes));
      overrides.put(MemoryGrant.BUFFERS, ScratchBudget.computeBytes(heapBytes));
      overrides.put(MemoryGrant.SNAPSHOTS, RocksStoreProvider.computeSnapshotBytes(heapBytes));
      MemoryPool pool = new MemoryPool(heapBytes, overrides);
      long excessBytes = -pool.getGrantedBytes(MemoryGrant.BLOCKS);
      if (excessBytes > 0) {
        throw new ConfigException(
            "limits.inFlightRequestMegabytes and limits.inFlightResponseMegabytes exceed the memory pool by "
                + Math.ceilDiv(excessBytes, 1 << 20)
                + " MiB; "
                + heapDescription);
      }
      return pool;
    }
  }

  /** Thread counts. A count of 0 is derived from the available processors. */
  public record Threads(
      int shards, int http, int workers, @Nullable Boolean reserveCore, boolean storeBundles) {
    /** HTTP threads, workers and the collector need as many cores as the state threads. */
    private static final int CORES_PER_SHARD = 2;

    /** A shard has an equal part of the memory pool, and must fit the largest patient. */
    private static final long MIN_HEAP_BYTES_PER_SHARD = 1L << 30;

    public Threads {
      requireRange("threads.shards", shards, 0, Shard.MAX_COUNT);
      requireRange("threads.http", http, 0, 1024);
      requireRange("threads.workers", workers, 0, 1024);
    }

    public int getShardCount() {
      Runtime runtime = Runtime.getRuntime();
      return resolveCount(
          shards,
          (int)
              Math.min(
                  runtime.availableProcessors() / CORES_PER_SHARD,
                  runtime.maxMemory() / MIN_HEAP_BYTES_PER_SHARD));
    }

    public int getHttpCount() {
      // More threads get smaller batches, which cost more for each request.
      return resolveCount(http, Runtime.getRuntime().availableProcessors() / 2);
    }

    /**
     * Returns whether the only state thread gets one of {@code coreCount} cores. On two cores that
     * shortens a storm by 10 to 20%. On more it is off by default, because the core may be shared
     * with another program; enable it on dedicated cores. See journal/storm-scheduling.md.
     */
    public boolean reservesCore(int coreCount) {
      return getShardCount() == 1
          && (reserveCore == null ? coreCount == 2 : reserveCore && coreCount > 1);
    }

    public int getWorkerCount() {
      return resolveCount(workers, Runtime.getRuntime().availableProcessors());
    }

    private static int resolveCount(int count, int coreCount) {
      return count > 0 ? count : Math.clamp(coreCount, 1, 8);
    }
  }

  private static void requirePresent(String key, @Nullable Object value) {
    if (value == null) {
      throw new ConfigException(key + " is required");
    }
  }

  private static void requireAtLeast(String key, int value, int minimum) {
    requireRange(key, value, minimum, Integer.MAX_VALUE);
  }

  private static void requireRange(String key, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new ConfigException(
          key
              + " is "
              + value
              + ", expected "
              + (maximum == Integer.MAX_VALUE
                  ? "at least " + minimum
                  : minimum + " to " + maximum));
    }
  }

  private static void requireLoopback(String key, Address address) {
    if (!address.isLoopback()) {
      throw new ConfigException(
          key
              + " is "
              + address
              + ", which is not a loopback address, so tls is required;"
              + " 'epochsync certificates' generates certificates for tests");
    }
  }

  private static void requireSpecific(String key, Address listen) {
    if (listen.isWildcard()) {
      throw new ConfigException(key + " is required when listening on " + listen);
    }
  }
}
