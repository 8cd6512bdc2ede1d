package io.epochsync.simulation.workload;

import io.epochsync.filestore.FileStore;
import io.epochsync.filestore.WriterLock;
import java.nio.file.FileAlreadyExistsException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** A backup target on the heap. */
final class MemoryFileStore implements FileStore {
  private final Map<String, byte[]> files = new ConcurrentSkipListMap<>();

  @Override
  public String getLocation() {
    return "memory";
  }

  @Override
  public void replaceFile(String name, byte[] content) {
    files.put(name, content);
  }

  @Override
  public void createFile(String name, byte[] content) throws FileAlreadyExistsException {
    if (files.putIfAbsent(name, content) != null) {
      throw new FileAlreadyExistsException(name);
    }
  }

  @Override
  public byte[] readFile(String name) {
    return files.get(name);
  }

  @Override
  public boolean hasFile(String name) {
    return files.containsKey(name);
  }

  @Override
  public WriterLock lockForWriting() {
    return () -> {};
  }

  @Override
  public List<String> listDirectories() {
    return files.keySet().stream().map(name -> name.split("/")[0]).distinct().toList();
  }

  @Override
  public List<String> listFiles(String directory) {
    return files.keySet().stream()
        .filter(name -> name.startsWith(directory + "/"))
        .map(name -> name.split("/")[1])
        .toList();
  }

  @Override
  public void deleteFiles(String directory, List<String> names) {
    names.forEach(name -> files.remove(directory + "/" + name));
  }
}
