package io.epochsync.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ScratchDirectoryTest {
  /** A file system without free space. */
  private static final Path FULL_PARENT = Path.of("/proc");

  @TempDir private Path parent;

  @Test
  void onlyAParentWithSpaceIsSelected() throws IOException {
    assertThat(ScratchDirectory.select(List.of(FULL_PARENT, parent), "node").path().getParent())
        .isEqualTo(parent);
    assertThatThrownBy(() -> ScratchDirectory.select(List.of(FULL_PARENT), "node"))
        .hasMessage("none of [/proc] has 1024 MiB free");
  }

  @Test
  void remaindersOfOtherNodesAndTargetsOfLinksAreKept(@TempDir Path target) throws IOException {
    List<Path> parents = List.of(parent.resolve("missing"), parent);
    ScratchDirectory own = ScratchDirectory.select(parents, "node");
    ScratchDirectory other = ScratchDirectory.select(parents, "other node");
    own.create();
    other.create();
    Files.createFile(own.path().resolve("file"));
    Path linkedFile = Files.createFile(target.resolve("file"));
    Files.createSymbolicLink(ScratchDirectory.select(parents, "node").path(), target);

    ScratchDirectory.deleteRemainders(parents, "node");

    assertThat(own.path()).doesNotExist();
    assertThat(other.path()).exists();
    assertThat(linkedFile).exists();
  }
}
