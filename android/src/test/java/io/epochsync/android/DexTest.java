package io.epochsync.android;

import static org.assertj.core.api.Assertions.assertThat;

import android.os.Build;
import com.android.tools.r8.BaseCompilerCommand;
import com.android.tools.r8.D8;
import com.android.tools.r8.D8Command;
import com.android.tools.r8.JdkClassFileProvider;
import com.android.tools.r8.OutputMode;
import com.android.tools.r8.R8;
import com.android.tools.r8.R8Command;
import com.android.tools.r8.origin.Origin;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compiles this module and its runtime dependencies as an application's build does. */
final class DexTest {
  @TempDir private Path inputDirectory;
  @TempDir private Path outputDirectory;
  private int jarCount;

  @Test
  void compilesDebugBuild() throws Exception {
    D8.run(addInputs(D8Command.builder()).build());
    assertThat(readDex()).contains("Lio/epochsync/client/SyncClient;");
  }

  /** R8 fails if reachable code refers to a class that neither Android nor the inputs have. */
  @Test
  void keepsZstdDecoderInShrunkReleaseBuild() throws Exception {
    List<String> applicationRules =
        List.of(
            "-dontobfuscate",
            "-keep public class io.epochsync.client.*, **.AndroidStorage { public *; }");
    R8.run(
        addInputs(R8Command.builder())
            .addProguardConfiguration(applicationRules, Origin.unknown())
            .build());
    assertThat(readDex())
        .contains("zstd-kmp failed", "elapsedRealtime")
        .doesNotContain("Lorg/sqlite/");
  }

  private <B extends BaseCompilerCommand.Builder<?, B>> B addInputs(B builder)
      throws IOException, URISyntaxException {
    return builder
        .addProgramFiles(packageJar(findCodeSource(AndroidStorage.class)))
        .addProgramFiles(
            Stream.of(System.getProperty("dependency.classpath").split(File.pathSeparator))
                .map(Path::of)
                .map(this::packageJar)
                .toList())
        .addLibraryFiles(findCodeSource(Build.class))
        .addLibraryResourceProvider(JdkClassFileProvider.fromSystemJdk())
        .setMinApiLevel(Build.VERSION_CODES.O)
        .setOutput(outputDirectory, OutputMode.DexIndexed);
  }

  /** Returns {@code path} if it is a jar, and otherwise a jar of that directory. */
  private Path packageJar(Path path) {
    if (!Files.isDirectory(path)) {
      return path;
    }
    Path jar = inputDirectory.resolve(jarCount++ + ".jar");
    ToolProvider.findFirst("jar")
        .orElseThrow()
        .run(System.out, System.err, "cf", jar.toString(), "-C", path.toString(), ".");
    return jar;
  }

  private static Path findCodeSource(Class<?> type) throws URISyntaxException {
    return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
  }

  private String readDex() throws IOException {
    return Files.readString(outputDirectory.resolve("classes.dex"), StandardCharsets.ISO_8859_1);
  }
}
