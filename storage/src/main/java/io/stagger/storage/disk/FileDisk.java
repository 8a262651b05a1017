package io.stagger.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stagger.files.DirectIo;
import io.stagger.files.FileOperations;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The {@code blocks} directory of a data directory, which it locks against other processes. */
public final class FileDisk implements Disk, AutoCloseable {
  static final String DIRECTORY_NAME = "blocks";

  private static final int BUFFER_BYTES = (1 << 20) + ALIGNMENT;
  private static final Set<OpenOption> BUFFERED_OPTIONS = Set.of(CREATE, WRITE);

  /** Space that blocks leave to logs and to a coordinator on the same file system. */
  private static final long MAX_RESERVED_BYTES = 256 << 20;

  private final Path directory;
  private final FileStore fileStore;
  private final FileChannel lockChannel;
  private final Set<OpenOption> writeOptions;
  private final Set<OpenOption> uncachedReadOptions;

  /** The bytes of the running writes, which the free space may not show yet. */
  private final AtomicLong writingBytes = new AtomicLong();

  /** Aligned buffers for direct I/O, most recently used first: one for each concurrent call. */
  private final ConcurrentLinkedDeque<MemorySegment> buffers = new ConcurrentLinkedDeque<>();

  private FileDisk(Path dataDirectory) throws IOException {
    directory = dataDirectory.resolve(DIRECTORY_NAME);
    FileOperations.createPrivateDirectories(directory);
    fileStore = Files.getFileStore(directory);
    lockChannel = acquireLock(dataDirectory);
    writeOptions = chooseWriteOptions(dataDirectory.resolve("direct-io-probe"));
    uncachedReadOptions =
        writeOptions.equals(BUFFERED_OPTIONS) ? Set.of() : Set.of(DirectIo.loadOpenOption());
  }

  /** Creates {@code dataDirectory} if needed, and fails if another process has it open. */
  public static FileDisk open(Path dataDirectory) throws IOException {
    return new FileDisk(dataDirectory.toAbsolutePath());
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public long getFileSize(String name) throws IOException {
    return Files.size(directory.resolve(name));
  }

  @Override
  public void writeFile(String name, long position, List<MemorySegment> parts) throws IOException {
    long byteCount = parts.stream().mapToLong(MemorySegment::byteSize).sum();
    long pendingBytes = writingBytes.addAndGet(byteCount);
    try {
      // The file of the disk id is one page, and a worker must be able to start inside the reserve.
      if (byteCount > ALIGNMENT && pendingBytes > getFreeBytes()) {
        throw new IOException(
            "The disk is full: writes of %d bytes are pending and %d are free"
                .formatted(pendingBytes, Math.max(0, getFreeBytes())));
      }
      writeParts(name, position, parts);
    } finally {
      writingBytes.addAndGet(-byteCount);
    }
  }

  private void writeParts(String name, long position, List<MemorySegment> parts)
      throws IOException {
    MemorySegment buffer = takeBuffer();
    try (FileChannel channel = FileChannel.open(directory.resolve(name), writeOptions)) {
      channel.position(position);
      long bufferedBytes = 0;
      for (MemorySegment part : parts) {
        long offset = 0;
        if (bufferedBytes == 0 && part.isNative() && part.address() % ALIGNMENT == 0) {
          offset = part.byteSize() / ALIGNMENT * ALIGNMENT;
          writeFully(channel, part.asSlice(0, offset));
        }
        while (offset < part.byteSize()) {
          long length = Math.min(part.byteSize() - offset, buffer.byteSize() - bufferedBytes);
          MemorySegment.copy(part, offset, buffer, bufferedBytes, length);
          offset += length;
          bufferedBytes += length;
          if (bufferedBytes == buffer.byteSize()) {
            writeFully(channel, buffer);
            bufferedBytes = 0;
          }
        }
      }
      writeFully(channel, buffer.asSlice(0, bufferedBytes));
    } finally {
      buffers.push(buffer);
    }
  }

  @Override
  public void readFile(String name, long position, MemorySegment target) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.resolve(name))) {
      ByteBuffer buffer = target.asByteBuffer();
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, position + buffer.position()) < 0) {
          throw new EOFException(name + " ends before byte " + (position + target.byteSize()));
        }
      }
    }
  }

  @Override
  public void readFileUncached(String name, long position, MemorySegment target)
      throws IOException {
    MemorySegment buffer = takeBuffer();
    try (FileChannel channel = FileChannel.open(directory.resolve(name), uncachedReadOptions)) {
      for (long offset = 0; offset < target.byteSize(); ) {
        long skippedBytes = (position + offset) % ALIGNMENT;
        long length = Math.min(target.byteSize() - offset, BUFFER_BYTES - skippedBytes);
        MemorySegment pages =
            buffer.asSlice(0, Math.ceilDiv(skippedBytes + length, ALIGNMENT) * ALIGNMENT);
        length =
            Math.min(
                length,
                channel.read(pages.asByteBuffer(), position + offset - skippedBytes)
                    - skippedBytes);
        if (length <= 0) {
          throw new EOFException(name + " ends before byte " + (position + target.byteSize()));
        }
        MemorySegment.copy(pages, skippedBytes, target, offset, length);
        offset += length;
      }
    } finally {
      buffers.push(buffer);
    }
  }

  @Override
  public MemorySegment mapFile(String name) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.resolve(name))) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
    }
  }

  @Override
  public void syncFile(String name) throws IOException {
    FileOperations.syncPath(directory.resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    FileOperations.syncPath(directory);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public long getFreeBytes() throws IOException {
    return subtractReserve(fileStore.getUsableSpace(), fileStore.getTotalSpace());
  }

  /** Like {@link #getFreeBytes}, for the file system of {@code path}. */
  public static long measureFreeBytes(Path path) {
    return subtractReserve(path.toFile().getUsableSpace(), path.toFile().getTotalSpace());
  }

  private static long subtractReserve(long usableBytes, long totalBytes) {
    return usableBytes - Math.min(MAX_RESERVED_BYTES, totalBytes / 20);
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  private MemorySegment takeBuffer() {
    MemorySegment buffer = buffers.poll();
    return buffer == null ? Arena.ofAuto().allocate(BUFFER_BYTES, ALIGNMENT) : buffer;
  }

  private static FileChannel acquireLock(Path dataDirectory) throws IOException {
    FileChannel channel = FileChannel.open(dataDirectory.resolve("blocks.lock"), CREATE, WRITE);
    try {
      if (channel.tryLock() != null) {
        return channel;
      }
    } catch (OverlappingFileLockException expected) {
      // This process holds the lock already.
    }
    channel.close();
    throw new IOException("Another worker is using the data directory " + dataDirectory);
  }

  /**
   * Prefers direct I/O, which some file systems lack. Blocks are rarely read back, and filling the
   * page cache costs more CPU time than the write: see journal/block-writes.md.
   */
  private Set<OpenOption> chooseWriteOptions(Path probeFile) throws IOException {
    Set<OpenOption> direct = Set.of(CREATE, WRITE, DirectIo.loadOpenOption());
    try (FileChannel channel = FileChannel.open(probeFile, direct)) {
      writeFully(channel, Arena.ofAuto().allocate(ALIGNMENT, ALIGNMENT));
      return direct;
    } catch (IOException | UnsupportedOperationException e) {
      return BUFFERED_OPTIONS;
    } finally {
      Files.deleteIfExists(probeFile);
    }
  }

  private static void writeFully(FileChannel channel, MemorySegment content) throws IOException {
    ByteBuffer buffer = content.asByteBuffer();
    while (buffer.hasRemaining()) {
      channel.write(buffer);
    }
  }
}
