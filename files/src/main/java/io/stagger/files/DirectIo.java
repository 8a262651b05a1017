package io.stagger.files;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Optional;

/**
 * I/O that bypasses the page cache. On a virtual machine, a new page of that cache can cost 20
 * times as much as reading it; see journal/direct-reads.md.
 */
public final class DirectIo {
  /** Addresses, positions and lengths are multiples of this. */
  public static final int ALIGNMENT = 4096;

  private DirectIo() {}

  /** The JDK exports this option, but a direct reference gives an unsuppressible javac warning. */
  public static OpenOption loadOpenOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new UnsupportedOperationException(
          "The Java runtime lacks the module jdk.unsupported", e);
    }
  }

  /** Returns no channel if the file system has no direct I/O. */
  public static Optional<FileChannel> openForReading(Path file) {
    try {
      return Optional.of(FileChannel.open(file, loadOpenOption()));
    } catch (IOException | UnsupportedOperationException e) {
      return Optional.empty();
    }
  }

  /**
   * Reads from {@code position} into {@code target}, and returns the byte count. Returns 0 if the
   * caller should use the page cache instead: because that has the range, or because the read
   * failed, which an ordinary read then reports.
   */
  public static int readUncachedRange(FileChannel channel, long position, MemorySegment target) {
    try {
      long length = Math.min(target.byteSize(), channel.size() - position);
      return length <= 0 || isCached(channel, position, length)
          ? 0
          : Math.max(0, channel.read(target.asByteBuffer(), position));
    } catch (IOException e) {
      return 0;
    }
  }

  private static boolean isCached(FileChannel channel, long position, long length)
      throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      return channel.map(FileChannel.MapMode.READ_ONLY, position, length, arena).isLoaded();
    }
  }
}
