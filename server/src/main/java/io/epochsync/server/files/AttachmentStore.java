package io.epochsync.server.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.crypto.tink.Aead;
import com.google.crypto.tink.subtle.AesGcmJce;
import io.epochsync.cluster.api.AttachmentService;
import io.epochsync.filestore.FileStore;
import io.epochsync.protocol.AttachmentDescriptor;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The encrypted chunks in the file store. Thread-safe, and every method blocks.
 *
 * <p>A chunk is {@code attachments/PATIENT/RECORD/CONTENT-INDEX}, with a hash for each of the first
 * three. {@code CONTENT} covers the chunk hashes besides the key. Otherwise a former member, who
 * knows the key, could replace a chunk through a held write.
 */
public final class AttachmentStore {
  private static final String DIRECTORY = "attachments";

  /** Has a file for each history whose purges may delete chunks. */
  private static final String PERMIT_DIRECTORY = "deletion-permits";

  private static final int NAME_HASH_LENGTH = 32;

  private final FileStore store;

  /** An attachment's files. */
  public record Location(String directory, String prefix, AttachmentDescriptor descriptor) {
    public static Location of(AttachmentService.Address address, AttachmentDescriptor descriptor) {
      return new Location(
          formatDirectory(address.patient()) + "/" + hashName(address.record()),
          hashName(descriptor.computeKeyHash() + String.join("", descriptor.chunkHashes())) + "-",
          descriptor);
    }

    private String formatName(int index) {
      return directory + "/" + prefix + index;
    }

    private Aead createCipher() throws GeneralSecurityException {
      return new AesGcmJce(HexFormat.of().parseHex(descriptor.encryptionKey()));
    }
  }

  AttachmentStore(FileStore store) {
    this.store = store;
  }

  /** Returns when the chunk is durable. */
  public void writeChunk(Location location, int index, byte[] chunk) throws IOException {
    String name = location.formatName(index);
    try {
      store.replaceFile(name, location.createCipher().encrypt(chunk, name.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot encrypt " + name, e);
    }
  }

  /** Returns null if the chunk is not stored. */
  public byte @Nullable [] readChunk(Location location, int index) throws IOException {
    String name = location.formatName(index);
    byte[] ciphertext = store.readFile(name);
    try {
      return ciphertext == null
          ? null
          : location.createCipher().decrypt(ciphertext, name.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IOException(name + " in " + store.getLocation() + " is damaged", e);
    }
  }

  /** Returns the indexes of the stored chunks in ascending order. */
  public List<Integer> listChunks(Location location) throws IOException {
    Set<String> files = new HashSet<>(store.listFiles(location.directory));
    return IntStream.range(0, location.descriptor.chunkHashes().size())
        .filter(index -> files.contains(location.prefix + index))
        .boxed()
        .toList();
  }

  /** Deletes all versions of the attachments of {@code records}, or of all if that is empty. */
  public void deleteAttachments(String patient, List<String> records) throws IOException {
    String patientDirectory = formatDirectory(patient);
    Set<String> recordHashes = new HashSet<>();
    store.listFiles(patientDirectory).forEach(path -> recordHashes.add(path.split("/", 2)[0]));
    if (!records.isEmpty()) {
      recordHashes.retainAll(
          records.stream().map(AttachmentStore::hashName).collect(Collectors.toSet()));
    }
    for (String recordHash : recordHashes) {
      String directory = patientDirectory + "/" + recordHash;
      store.deleteFiles(directory, store.listFiles(directory));
    }
    if (records.isEmpty()) {
      store.deleteFiles(patientDirectory, List.of());
    }
    store.deleteOldVersions(patientDirectory);
  }

  /**
   * Returns whether the purges of {@code historyId} may delete chunks. The first history that uses
   * the store gets that permission. Any other can be a drill, beside the cluster that needs them.
   */
  public boolean acquireDeletionPermit(String historyId) throws IOException {
    List<String> permits = store.listFiles(PERMIT_DIRECTORY);
    if (permits.stream().noneMatch(name -> name.matches("\\p{XDigit}+-\\p{XDigit}+"))) {
      permitDeletion(historyId);
      return true;
    }
    return permits.contains(historyId);
  }

  public void permitDeletion(String historyId) throws IOException {
    store.replaceFile(PERMIT_DIRECTORY + "/" + historyId, new byte[0]);
  }

  private static String formatDirectory(String patient) {
    return DIRECTORY + "/" + hashName(patient);
  }

  /** An ID can have characters that a file system refuses, or whose case it ignores. */
  private static String hashName(String text) {
    return AttachmentDescriptor.computeHash(text.getBytes(UTF_8)).substring(0, NAME_HASH_LENGTH);
  }
}
