package io.epochsync.simulation.cluster;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the markers of field values in stored bytes, also inside compressed frames. */
public final class DiskScanner {
  private static final Pattern MARKER = Pattern.compile("<value [0-9]+>");
  private static final String ZSTD_MAGIC =
      new String(HexFormat.of().parseHex("28b52ffd"), StandardCharsets.ISO_8859_1);

  private final Set<String> markers = new HashSet<>();

  public static String createMarker(int number) {
    return "<value " + number + ">";
  }

  public Set<String> getMarkers() {
    return markers;
  }

  public void scanBytes(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.ISO_8859_1);
    int start = 0;
    for (int index = text.indexOf(ZSTD_MAGIC);
        index >= 0;
        index = text.indexOf(ZSTD_MAGIC, start)) {
      scanText(text.substring(start, index));
      start = index + scanFrame(bytes, index);
    }
    scanText(text.substring(start));
  }

  private void scanText(String text) {
    MARKER.matcher(text).results().forEach(match -> markers.add(match.group()));
  }

  /** Returns the number of bytes to skip. Literals in a frame can spell a marker that it lacks. */
  private int scanFrame(byte[] bytes, int start) {
    try {
      int length = (int) Zstd.findFrameCompressedSize(bytes, start);
      scanBytes(Zstd.decompress(Arrays.copyOfRange(bytes, start, start + length)));
      return length;
    } catch (ZstdException tornFrame) {
      return 1;
    }
  }
}
