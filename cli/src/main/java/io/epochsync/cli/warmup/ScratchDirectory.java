package io.epochsync.cli.warmup;

import io.epochsync.cli.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.UUID;

/** The directory of a warm-up's files, which is never in the node's data directory. */
record ScratchDirectory(Path path) implements AutoCloseable {
  /** The files take about a tenth of it. A node that has less postpones some of its work. */
  private static final long MIN_FREE_BYTES = 1L << 30;

  /** In memory, the files share neither space nor syncs with the node's own. */
  static List<Path> listDefaultParents() {
    return List.of(Path.of("/dev/shm"), Path.of(System.getProperty("java.io.tmpdir")));
  }

  /**
   * Selects a new path in the first of {@code parents} that has space, and creates nothing.
   *
   * @param nodeName is unique among the running nodes that share {@code parents}
   * @throws IOException if none has
   */
  static ScratchDirectory select(List<Path> parents, String nodeName) throws IOException {
    return parents.stream()
        .filter(Files::isWritable)
        .filter(parent -> parent.toFile().getUsableSpace() >= MIN_FREE_BYTES)
        .findFirst()
        .map(parent -> parent.resolve(formatPrefix(nodeName) + UUID.randomUUID()))
        .map(ScratchDirectory::new)
        .orElseThrow(
            () ->
                new IOException(
                    "none of " + parents + " has " + (MIN_FREE_BYTES >> 20) + " MiB free"));
  }

  /** Deletes what remains after an earlier process of the node was killed with its generator. */
  static void deleteRemainders(List<Path> parents, String nodeName) throws IOException {
    UserPrincipal user = Files.getOwner(Path.of("/proc/self/task"));
    for (Path parent : parents.stream().filter(Files::isReadable).toList()) {
      try (var paths = Files.newDirectoryStream(parent, formatPrefix(nodeName) + "*")) {
        for (Path path : paths) {
          // Another user could have put a link to any directory there.
          if (Files.getOwner(path, LinkOption.NOFOLLOW_LINKS).equals(user)
              && Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            LocalCluster.deleteDirectory(path);
          }
        }
      }
    }
  }

  void create() throws IOException {
    Files.createDirectory(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  @Override
  public void close() {
    LocalCluster.deleteDirectory(path);
  }

  private static String formatPrefix(String nodeName) {
    UUID hash = UUID.nameUUIDFromBytes(nodeName.getBytes(StandardCharsets.UTF_8));
    return "epochsync-warm-up-" + Long.toHexString(hash.getLeastSignificantBits()) + "-";
  }
}
