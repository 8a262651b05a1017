package io.stagger.formats.file;

import io.stagger.api.StaggerException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The decompressed content of a split's file. Positions refer to that content. */
public final class OpenSplit implements ByteSource {
  private final FileSplit split;
  private final ByteSource stored;
  private Compression compression = Compression.NONE;
  private ByteSource content;

  private OpenSplit(FileSplit split) {
    this.split = split;
    try {
      stored = split.file().opener().open();
    } catch (IOException e) {
      throw InputFile.createReadError(split.file().name(), e);
    }
    content = stored;
  }

  /**
   * Opens {@code split} for a reader, which closes it. Closes it if {@code readerFactory} throws.
   */
  public static <R> R openReader(FileSplit split, Function<OpenSplit, R> readerFactory) {
    OpenSplit open = new OpenSplit(split);
    try {
      open.detectCompression();
      return readerFactory.apply(open);
    } catch (RuntimeException e) {
      open.close();
      throw e;
    }
  }

  private void detectCompression() {
    ByteBuffer head = readHead();
    if (head.position() < Integer.BYTES && FileFormat.hasCompressionSuffix(getName())) {
      throw createTruncationError(head.position());
    }
    compression = Compression.detect(getName(), head);
    content = isLaterCompressedSplit() ? (_, _) -> {} : compression.decompress(stored);
  }

  /** Such a split has no rows, so it reads as an empty file without a name, which is text. */
  private boolean isLaterCompressedSplit() {
    return isCompressed() && split.start() > 0;
  }

  private ByteBuffer readHead() {
    ByteBuffer head = ByteBuffer.allocate(FileFormat.MAGIC_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    read(0, head);
    return head;
  }

  /** Without its magic number, a file would pass as text without rows. */
  private StaggerException createTruncationError(int byteCount) {
    return createError(
        "the file is truncated: it has %d bytes, but no file with such a suffix is that short, even without rows"
            .formatted(byteCount));
  }

  public String getName() {
    return split.file().name();
  }

  /** Returns the name in lower case, without the suffix of a compression. */
  public String getContentName() {
    return FormatRegistry.normalizeName(getName());
  }

  public FileFormat detectFormat() {
    String name = isLaterCompressedSplit() ? "" : getName();
    ByteBuffer head = readHead();
    if (head.position() < Integer.BYTES && FormatRegistry.predictsMagic(name)) {
      throw createTruncationError(head.position());
    }
    return FormatRegistry.detectFormat(name, head);
  }

  public boolean isCompressed() {
    return compression != Compression.NONE;
  }

  /** Returns the size of the stored file, which is that of the content unless it is compressed. */
  public long getStoredSize() {
    return split.file().size();
  }

  public long getStart() {
    return split.start();
  }

  public long getEnd() {
    return isCompressed() ? Long.MAX_VALUE : split.end();
  }

  @Override
  public void declareSequentialRange(long start, long end) {
    stored.declareSequentialRange(
        isCompressed() ? 0 : start, isCompressed() ? getStoredSize() : end);
  }

  @Override
  public long findReadableStart(long position) {
    return content.findReadableStart(position);
  }

  @Override
  public void read(long position, ByteBuffer target) {
    try {
      content.read(position, target);
    } catch (IOException e) {
      throw InputFile.createReadError(getName(), e);
    }
  }

  @Override
  public void readSlices(long position, long stride, List<ByteBuffer> targets) {
    try {
      content.readSlices(position, stride, targets);
    } catch (IOException e) {
      throw InputFile.createReadError(getName(), e);
    }
  }

  @Override
  public @Nullable Long findRecordEnd(long start, Supplier<@Nullable Long> endReader) {
    return content.findRecordEnd(start, endReader);
  }

  /** Returns an input error whose message starts with the file's name. */
  public StaggerException createError(String problem) {
    return StaggerException.invalidInput(getName() + ": " + problem);
  }

  @Override
  public void close() {
    try (stored) {
      content.close();
    } catch (IOException e) {
      throw InputFile.createReadError(getName(), e);
    }
  }
}
