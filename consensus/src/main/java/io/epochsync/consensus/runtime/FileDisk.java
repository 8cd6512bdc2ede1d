package io.epochsync.consensus.runtime;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** A {@link Disk} on a directory of the local file system. */
public final class FileDisk implements Disk {
  /** The JDK copies heap arrays through a direct buffer of the same size that each thread keeps. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private final Path directory;
  private final FileStore fileStore;

  /** Creates {@code directory} if it does not exist. */
  public FileDisk(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    this.fileStore = Files.getFileStore(directory);
    Path parent = this.directory.getParent();
    if (parent != null) {
      sync(parent);
    }
  }

  @Override
  public File openFile(String name) throws IOException {
    try {
      return new ChannelFile(
          name,
          FileChannel.open(
              directory.resolve(name),
              StandardOpenOption.CREATE,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE));
    } catch (IOException e) {
      throw classifyFailure(name, e);
    }
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(Files::isRegularFile)
          .map(path -> path.getFileName().toString())
          .sorted()
          .toList();
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    Files.move(
        directory.resolve(source), directory.resolve(target), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void syncDirectory() throws IOException {
    sync(directory);
  }

  @Override
  public long getFreeBytes() throws IOException {
    return fileStore.getUsableSpace();
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** The JDK exposes no error number, and its message depends on the locale. */
  private IOException classifyFailure(String name, IOException failure) throws IOException {
    String message = String.valueOf(failure.getMessage());
    boolean isFull =
        message.contains("No space left")
            || message.contains("quota exceeded")
            || getFreeBytes() < MAX_TRANSFER_BYTES;
    return isFull ? new DiskFullException(name) : failure;
  }

  private final class ChannelFile implements File {
    private final String name;
    private final FileChannel channel;

    ChannelFile(String name, FileChannel channel) {
      this.name = name;
      this.channel = channel;
    }

    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public byte[] read(long position, int length) throws IOException {
      byte[] bytes = new byte[length];
      readInto(position, bytes, length);
      return bytes;
    }

    @Override
    public void readInto(long position, byte[] target, int length) throws IOException {
      int done = 0;
      while (done < length) {
        int count =
            channel.read(
                ByteBuffer.wrap(target, done, Math.min(length - done, MAX_TRANSFER_BYTES)),
                position + done);
        if (count < 0) {
          throw new EOFException(name + " ends before offset " + (position + length));
        }
        done += count;
      }
    }

    @Override
    public void write(long position, byte[] bytes, int offset, int length) throws IOException {
      try {
        int done = 0;
        while (done < length) {
          done +=
              channel.write(
                  ByteBuffer.wrap(
                      bytes, offset + done, Math.min(length - done, MAX_TRANSFER_BYTES)),
                  position + done);
        }
      } catch (IOException e) {
        throw classifyFailure(name, e);
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
