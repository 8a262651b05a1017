package io.stagger.worker.pipeline.spill;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An append-only file without a name, so that its space is freed when it is closed or its process
 * dies. It is never synced. Thread-safe.
 */
final class SpillFile implements AutoCloseable {
  /** The JDK keeps a direct buffer of the largest transfer of each thread. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final FileChannel channel;
  private final AtomicLong byteCount = new AtomicLong();

  SpillFile(Path directory) throws IOException {
    channel =
        FileChannel.open(
            Files.createTempFile(directory, "spill-", ""), READ, WRITE, DELETE_ON_CLOSE);
  }

  /** Returns the position of the appended bytes. */
  long appendBytes(byte[] bytes, int length) throws IOException {
    long position = byteCount.getAndAdd(length);
    for (int done = 0; done < length; ) {
      int count = Math.min(length - done, MAX_TRANSFER_BYTES);
      done += channel.write(ByteBuffer.wrap(bytes, done, count), position + done);
    }
    return position;
  }

  void readBytes(long position, byte[] target, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int count = Math.min(length - done, MAX_TRANSFER_BYTES);
      int readCount = channel.read(ByteBuffer.wrap(target, offset + done, count), position + done);
      if (readCount < 0) {
        throw new EOFException("a spill file ends before byte " + (position + length));
      }
      done += readCount;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
