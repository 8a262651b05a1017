package io.stagger.formats.arrow;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.formats.file.OpenSplit;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Footer;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the messages that follow the schema. The footer of a file lists their positions,
 * and a stream has them in sequence.
 */
final class ArrowMessages {
  static final int CONTINUATION = -1;

  /** "ARROW1" and its padding. */
  static final long FILE_MAGIC = 0x31574F525241L;

  private static final int PREFIX_BYTES = 2 * Integer.BYTES;
  private static final int TRAILER_BYTES = Integer.BYTES + "ARROW1".length();

  /** A message that starts at the file position {@code start}. */
  record Entry(long start, Message message, long bodyStart) {}

  private final OpenSplit split;
  private final @Nullable Footer footer;
  private final Schema schema;
  private final long rangeStart;
  private final long rangeEnd;
  private int blockIndex;
  private long position;

  ArrowMessages(OpenSplit split) {
    this.split = split;
    rangeStart = 0;
    rangeEnd = Long.MAX_VALUE;
    if (split.isCompressed()) {
      throw split.createError("an Arrow file must not be compressed as a whole");
    }
    if (readBytes(split, 0, Long.BYTES).getLong() == FILE_MAGIC) {
      long trailerStart = split.getStoredSize() - TRAILER_BYTES;
      ByteBuffer trailer = readBytes(split, trailerStart, TRAILER_BYTES);
      checkState(trailer.getLong(2) >>> Short.SIZE == FILE_MAGIC, "it has no footer");
      footer =
          Footer.getRootAsFooter(
              readBytes(split, trailerStart - trailer.getInt(0), trailer.getInt(0)));
      schema = footer.schema();
    } else {
      footer = null;
      Entry first = readEntry();
      if (first == null || first.message.headerType() != MessageHeader.Schema) {
        throw new IllegalStateException("it does not start with a schema");
      }
      schema = (Schema) first.message.header(new Schema());
    }
    checkState(schema.endianness() == Endianness.Little, "it is big-endian");
  }

  private ArrowMessages(ArrowMessages all, long rangeStart, long rangeEnd) {
    this.rangeStart = rangeStart;
    this.rangeEnd = rangeEnd;
    split = all.split;
    footer = all.footer;
    schema = all.schema;
    position = all.position;
    blockIndex = all.blockIndex;
  }

  /** Returns a copy of this cursor that omits the record batches which start outside a range. */
  ArrowMessages selectRange(long start, long end) {
    return new ArrowMessages(this, start, end);
  }

  boolean isStream() {
    return footer == null;
  }

  Schema getSchema() {
    return schema;
  }

  /** Returns the next batch of records or of a dictionary, or null after the last. */
  @Nullable Entry readNext() {
    return footer == null ? readNextOfStream() : readNextOfFile(footer);
  }

  private @Nullable Entry readNextOfStream() {
    while (position < Math.min(rangeStart, rangeEnd)) {
      long start = position;
      Long batchEnd = split.findRecordEnd(start, this::readBatchEnd);
      position = batchEnd == null ? start : batchEnd;
      if (batchEnd == null) {
        return readEntry();
      }
    }
    return position < rangeEnd || position == split.getStoredSize() ? readEntry() : null;
  }

  /** Returns null unless the next message is a record batch. */
  private @Nullable Long readBatchEnd() {
    Entry entry = readEntry();
    return entry != null && entry.message.headerType() == MessageHeader.RecordBatch
        ? position
        : null;
  }

  private @Nullable Entry readNextOfFile(Footer blocks) {
    int dictionaryCount = blocks.dictionariesLength();
    while (blockIndex - dictionaryCount < blocks.recordBatchesLength()) {
      int index = blockIndex++;
      position =
          (index < dictionaryCount
                  ? blocks.dictionaries(index)
                  : blocks.recordBatches(index - dictionaryCount))
              .offset();
      checkState(
          position >= 0 && position < split.getStoredSize(),
          "the footer lists a message outside the file");
      if (index < dictionaryCount || (position >= rangeStart && position < rangeEnd)) {
        return Objects.requireNonNull(readEntry(), "the footer lists an empty message");
      }
    }
    return null;
  }

  /** Reads all remaining messages, and returns the number of their rows. */
  long countRows() {
    long rowCount = 0;
    for (Entry entry = readNext(); entry != null; entry = readNext()) {
      if (entry.message.headerType() == MessageHeader.RecordBatch) {
        rowCount += ((RecordBatch) entry.message.header(new RecordBatch())).length();
      }
    }
    return rowCount;
  }

  private @Nullable Entry readEntry() {
    long start = position;
    checkState(
        start != split.getStoredSize(),
        "the stream has no end marker, so its writer has not closed it");
    ByteBuffer prefix = readBytes(split, start, PREFIX_BYTES);
    checkState(prefix.getInt() == CONTINUATION, "no message starts at byte " + start);
    int length = prefix.getInt();
    if (length == 0) {
      checkState(
          start + PREFIX_BYTES == split.getStoredSize(), "bytes follow the end of the stream");
      return null;
    }
    Message message = Message.getRootAsMessage(readBytes(split, start + PREFIX_BYTES, length));
    long bodyStart = start + PREFIX_BYTES + length;
    checkState(
        message.bodyLength() >= 0 && message.bodyLength() <= split.getStoredSize() - bodyStart,
        "it ends inside the message at byte " + start);
    position = bodyStart + message.bodyLength();
    return new Entry(start, message, bodyStart);
  }

  static ByteBuffer readBytes(OpenSplit split, long start, long length) {
    checkState(
        start >= 0 && length >= 0 && length <= split.getStoredSize() - start,
        "it lacks %d bytes at byte %d".formatted(length, start));
    ByteBuffer bytes = ByteBuffer.allocate(checkBufferLength(length)).order(LITTLE_ENDIAN);
    split.read(start, bytes);
    checkState(!bytes.hasRemaining(), "it is shorter than when it was listed");
    return bytes.flip();
  }

  static int checkBufferLength(long length) {
    long maxLength = Math.min(Integer.MAX_VALUE - Long.BYTES, Runtime.getRuntime().maxMemory() / 4);
    checkState(
        length >= 0 && length <= maxLength,
        "a buffer has %d bytes, but the limit is %d; write smaller record batches"
            .formatted(length, maxLength));
    return (int) length;
  }

  static void checkState(boolean isValid, String problem) {
    if (!isValid) {
      throw new IllegalStateException(problem);
    }
  }

  /** Reports the exceptions that corrupt offsets and lengths cause as input errors. */
  static <T> T translateErrors(OpenSplit split, Supplier<T> action) {
    try {
      return action.get();
    } catch (RuntimeException e) {
      throw translateError(split, e);
    }
  }

  static StaggerException translateError(OpenSplit split, RuntimeException cause) {
    return cause instanceof StaggerException error
        ? error
        : new StaggerException(
            ErrorCode.INVALID_INPUT,
            "%s: the Arrow file is truncated, corrupt or unsupported: %s"
                .formatted(
                    split.getName(),
                    cause instanceof IllegalStateException ? cause.getMessage() : cause),
            cause);
  }
}
