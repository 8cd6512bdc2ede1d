package io.epochsync.server.files;

import io.epochsync.filestore.FileStore;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Identifiers;
import io.epochsync.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest version of each collection of reference data, as of the last poll of the file store.
 * The file {@code reference/NAME~VERSION} has the response's gzip bytes, and never changes.
 * Thread-safe; {@link #refresh} and {@link #publish} block.
 */
public final class ReferenceCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReferenceCache.class);
  private static final String DIRECTORY = "reference";
  private static final Pattern FILE_NAME =
      Pattern.compile("(" + Identifiers.PATTERN + ")~([1-9][0-9]{0,15})");

  private final FileStore store;

  /** Null until a poll has succeeded. */
  private volatile @Nullable SortedMap<String, Document> documentsByName;

  /** {@code byteCount} is the size of the text in {@code gzip}. */
  public record Document(String name, long version, int byteCount, byte[] gzip) {}

  ReferenceCache(FileStore store) {
    this.store = store;
  }

  /** Returns the collections by name, or throws status 503 before the first poll has succeeded. */
  public SortedMap<String, Document> getDocuments() {
    SortedMap<String, Document> documents = documentsByName;
    if (documents == null) {
      throw new ApiException(ErrorCode.UNAVAILABLE, "the node has not read the file store yet");
    }
    return documents;
  }

  /** Reads the new versions. A file that is damaged hides no other collection. */
  public synchronized SortedMap<String, Document> refresh() throws IOException {
    Map<String, Document> previous = Objects.requireNonNullElse(documentsByName, Map.of());
    SortedMap<String, Document> documents = new TreeMap<>();
    for (Map.Entry<String, Long> latest : listVersions().entrySet()) {
      String name = latest.getKey();
      Document cached = previous.get(name);
      Document loaded =
          cached != null && cached.version == latest.getValue()
              ? cached
              : readDocument(name, latest.getValue());
      if (loaded != null || cached != null) {
        documents.put(name, loaded == null ? cached : loaded);
      }
    }
    documentsByName = Collections.unmodifiableSortedMap(documents);
    return getDocuments();
  }

  /**
   * Stores {@code text} as {@code version}, unless that version has it already.
   *
   * @throws ApiException for a lower version, other text in the same version, or a limit
   */
  public synchronized Document publish(String name, long version, byte[] text) throws IOException {
    SortedMap<String, Document> documents = refresh();
    Document current = documents.get(name);
    if (current != null && current.version > version) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          "version is " + version + ", but " + name + " has the higher version " + current.version);
    }
    if (current != null && current.version == version) {
      return requireSameText(current, text);
    }
    requireCapacity(documents, name, text.length);
    Document document = new Document(name, version, text.length, compressText(text));
    try {
      store.createFile(formatFileName(name, version), document.gzip);
    } catch (FileAlreadyExistsException _) {
      Document stored = readDocument(name, version);
      requireSameText(stored == null ? new Document(name, version, -1, new byte[0]) : stored, text);
    }
    refresh();
    return document;
  }

  private static Document requireSameText(Document document, byte[] text) throws IOException {
    if (document.byteCount != text.length || !Arrays.equals(decompressText(document.gzip), text)) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          "version "
              + document.version
              + " of "
              + document.name
              + " exists with other content; publish a higher version");
    }
    return document;
  }

  private static void requireCapacity(Map<String, Document> documents, String name, int byteCount) {
    List<Document> others =
        documents.values().stream().filter(other -> !other.name.equals(name)).toList();
    if (!documents.containsKey(name) && others.size() >= Limits.MAX_REFERENCE_COLLECTIONS) {
      throw new ApiException(
          ErrorCode.TOO_LARGE, "there are " + others.size() + " collections, which is the limit");
    }
    long totalBytes = byteCount + others.stream().mapToLong(Document::byteCount).sum();
    if (totalBytes > Limits.MAX_REFERENCE_BYTES) {
      throw new ApiException(
          ErrorCode.TOO_LARGE,
          "all collections would have "
              + totalBytes
              + " bytes, expected at most "
              + Limits.MAX_REFERENCE_BYTES);
    }
  }

  private Map<String, Long> listVersions() throws IOException {
    Map<String, Long> versions = new HashMap<>();
    for (String file : store.listFiles(DIRECTORY)) {
      Matcher matcher = FILE_NAME.matcher(file);
      if (matcher.matches()) {
        versions.merge(matcher.group(1), Long.parseLong(matcher.group(2)), Math::max);
      }
    }
    return versions;
  }

  /** Returns null if the file is missing or damaged. */
  private @Nullable Document readDocument(String name, long version) throws IOException {
    String file = formatFileName(name, version);
    byte[] gzip = store.readFile(file);
    try {
      return gzip == null ? null : new Document(name, version, decompressText(gzip).length, gzip);
    } catch (IOException e) {
      LOGGER.error(
          "{} in {} is damaged; publish a higher version: {}",
          file,
          store.getLocation(),
          e.toString());
      return null;
    }
  }

  private static String formatFileName(String name, long version) {
    return DIRECTORY + "/" + name + "~" + version;
  }

  private static byte[] compressText(byte[] text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text);
    }
    return bytes.toByteArray();
  }

  private static byte[] decompressText(byte[] gzip) throws IOException {
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(gzip))) {
      byte[] text = input.readNBytes(Limits.MAX_REQUEST_BYTES);
      if (input.read() >= 0) {
        throw new IOException("the text exceeds " + Limits.MAX_REQUEST_BYTES + " bytes");
      }
      return text;
    }
  }
}
