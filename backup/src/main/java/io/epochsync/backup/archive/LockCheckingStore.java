package io.epochsync.backup.archive;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Refuses each change of a store once its {@link WriterLock} is lost. */
final class LockCheckingStore implements FileStore {
  private final FileStore store;
  private volatile WriterLock lock = () -> {};

  LockCheckingStore(FileStore store) {
    this.store = store;
  }

  @Override
  public WriterLock lockForWriting() throws IOException {
    lock = store.lockForWriting();
    return lock;
  }

  @Override
  public void replaceFile(String name, byte[] content) throws IOException {
    lock.requireHeld();
    store.replaceFile(name, content);
  }

  @Override
  public void createFile(String name, byte[] content) throws IOException {
    lock.requireHeld();
    store.createFile(name, content);
  }

  @Override
  public void deleteFiles(String directory, List<String> files) throws IOException {
    lock.requireHeld();
    store.deleteFiles(directory, files);
  }

  @Override
  public void deleteOldVersions(String directory) throws IOException {
    lock.requireHeld();
    store.deleteOldVersions(directory);
  }

  @Override
  public List<String> listDirectoriesWithOldVersions() throws IOException {
    return store.listDirectoriesWithOldVersions();
  }

  @Override
  public String getLocation() {
    return store.getLocation();
  }

  @Override
  public byte @Nullable [] readFile(String name) throws IOException {
    return store.readFile(name);
  }

  @Override
  public boolean hasFile(String name) throws IOException {
    return store.hasFile(name);
  }

  @Override
  public long readFileIdentity(String name) throws IOException {
    return store.readFileIdentity(name);
  }

  @Override
  public List<String> listDirectories() throws IOException {
    return store.listDirectories();
  }

  @Override
  public List<String> listFiles(String directory) throws IOException {
    return store.listFiles(directory);
  }

  @Override
  public void close() {
    store.close();
  }
}
