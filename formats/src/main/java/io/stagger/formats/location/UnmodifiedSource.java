package io.stagger.formats.location;

import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Fails the reads of a local file that was written after its listing, whatever its size. The bytes
 * are known to be of the listed version only once {@link #close} has returned.
 */
public final class UnmodifiedSource implements ByteSource {
  /** Ends the reason of an attempt that restarts because only a change time differs. */
  public static final String RESTART_SUFFIX = "has changed, so the import starts again";

  private final ByteSource source;
  private final Path path;
  private final LongPredicate isListedTime;
  private final LongPredicate isListedChangeTime;
  private final Runnable onInodeChange;
  private boolean hasUnverifiedReads;

  private UnmodifiedSource(
      InputFile file,
      LongPredicate isListedTime,
      LongPredicate isListedChangeTime,
      Runnable onInodeChange)
      throws IOException {
    source = file.opener().open();
    path = Path.of(file.name());
    this.isListedTime = isListedTime;
    this.isListedChangeTime = isListedChangeTime;
    this.onInodeChange = onInodeChange;
  }

  /**
   * Returns {@code file} with these checks.
   *
   * @param isListedTime tests a modification time in nanoseconds
   * @param isListedChangeTime tests a result of {@link #getChangedNanos}
   * @param onInodeChange runs before the error if only the change time differs, which {@code chmod}
   *     causes as well as a writer that restores the modification time
   */
  public static InputFile wrapFile(
      InputFile file,
      LongPredicate isListedTime,
      LongPredicate isListedChangeTime,
      Runnable onInodeChange) {
    return FileAccess.isS3Location(file.name())
        ? file
        : new InputFile(
            file.name(),
            file.size(),
            file.fingerprint(),
            () -> new UnmodifiedSource(file, isListedTime, isListedChangeTime, onInodeChange));
  }

  /** Returns the inode's change time, which no writer can restore, or 0 for an S3 object. */
  public static long getChangedNanos(String fileName) {
    try {
      return FileAccess.isS3Location(fileName)
          ? 0
          : ((FileTime) Files.getAttribute(Path.of(fileName), "unix:ctime"))
              .to(TimeUnit.NANOSECONDS);
    } catch (IOException e) {
      throw InputFile.createReadError(fileName, e);
    }
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    hasUnverifiedReads = false;
    source.read(position, target);
    // A write sets the time before it changes the content, so the check follows the read.
    checkModificationTime();
    hasUnverifiedReads = true;
  }

  private void checkModificationTime() throws IOException {
    if (!isListedTime.test(Files.getLastModifiedTime(path).to(TimeUnit.NANOSECONDS))) {
      throw new IOException("its modification time changed during the import");
    }
  }

  @Override
  public void declareSequentialRange(long start, long end) {
    source.declareSequentialRange(start, end);
  }

  @Override
  public void close() throws IOException {
    source.close();
    if (!hasUnverifiedReads) {
      return;
    }
    hasUnverifiedReads = false;
    // An NFS client revalidates its cached attributes when it opens a file.
    FileChannel.open(path).close();
    checkModificationTime();
    if (!isListedChangeTime.test(getChangedNanos(path.toString()))) {
      onInodeChange.run();
      throw new IOException("its content or its attributes changed during the import");
    }
  }
}
