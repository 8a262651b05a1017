package io.stagger.formats.text;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.file.UnsupportedFormats;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A window of whole lines of a text file: those that start in a byte range.
 *
 * <p>CR and LF each end a line, so CRLF reads as a line and an empty one. Every line between {@link
 * #getPosition} and {@link #getLimit} has its terminator, and {@link #PADDING_BYTES} readable bytes
 * follow the limit, so parsers need no bounds checks of their own.
 */
final class LineBuffer {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final int PADDING_BYTES = 64;
  private static final int UNKNOWN_BYTE = Integer.MIN_VALUE;
  static final int WINDOW_BYTES = 64 * 1024;
  private static final long MAX_LINE_COUNT_BYTES = 4L << 30;

  private final OpenSplit file;
  private final long end;
  private boolean allowsNulBytes;
  private int maxLineBytes = FileSplit.MAX_ROW_BYTES;
  private byte[] bytes = new byte[WINDOW_BYTES + PADDING_BYTES];

  /** The file position of {@code bytes[0]}. */
  private long origin;

  /** The byte before {@code bytes[0]}, or {@link #UNKNOWN_BYTE}. */
  private int previousByte = UNKNOWN_BYTE;

  private int position;
  private int limit;
  private int filledLength;
  private boolean isExhausted;

  /** Whether the last byte of the window is a terminator that follows the end of the file. */
  private boolean hasAddedTerminator;

  /** Whether the window starts inside a line that belongs to the previous range. */
  private boolean skipsFirstLine;

  /**
   * Covers the lines that start from {@code start} to {@code end}, none before {@code dataStart}.
   */
  LineBuffer(OpenSplit file, long dataStart, long start, long end) {
    this.file = file;
    this.end = end;
    skipsFirstLine = start > dataStart;
    origin = skipsFirstLine ? start - 1 : dataStart;
    isExhausted = Math.max(start, dataStart) >= end;
  }

  /** Lets the file prefetch the range, for a caller that will read all of its lines. */
  void declareSequentialRange() {
    file.declareSequentialRange(origin, Math.min(end, file.getStoredSize()) + WINDOW_BYTES);
  }

  /** Leaves the check for NUL bytes to the caller. Call it before {@link #hasLine}. */
  void allowNulBytes() {
    allowsNulBytes = true;
  }

  /** Call it before {@link #hasLine}. */
  void setMaxLineBytes(int maxLineBytes) {
    this.maxLineBytes = maxLineBytes;
  }

  /** Returns whether the last consumed line ends the file, and has no terminator there. */
  boolean isAfterUnterminatedLine() {
    return hasAddedTerminator && position == filledLength;
  }

  /**
   * Returns whether the last consumed line, at {@code filePosition}, is neither the LF of a CRLF
   * nor the rest of the file after its last terminator.
   */
  boolean isLineOfFile(long filePosition) {
    int index = (int) (filePosition - origin);
    return !isAfterUnterminatedLine() && (bytes[index] != '\n' || readByteBefore(index) != '\r');
  }

  /** Returns whether the window shows a further line, even of a later split, like an integer. */
  boolean isBeforeInteger() {
    int index = position;
    while (index < filledLength && isTerminator(bytes[index])) {
      index++;
    }
    return index < filledLength && (Character.isDigit(bytes[index]) || bytes[index] == '-');
  }

  private int readByteBefore(int index) {
    if (index == 0 && previousByte == UNKNOWN_BYTE && origin > 0) {
      ByteBuffer previous = ByteBuffer.allocate(1);
      file.read(origin - 1, previous);
      previousByte = previous.get(0);
    }
    return index > 0 ? bytes[index - 1] : previousByte;
  }

  static boolean isTerminator(int character) {
    return character == '\n' || character == '\r';
  }

  /** Returns the window, which {@link #hasLine} may replace. */
  byte[] getBytes() {
    return bytes;
  }

  int getPosition() {
    return position;
  }

  /** Consumes the lines before the index {@code position}. */
  void setPosition(int position) {
    this.position = position;
  }

  int getLimit() {
    return limit;
  }

  /** Returns the file position of the next line. */
  long getFilePosition() {
    return origin + position;
  }

  /** Returns whether a line starts at the position, after moving the window if necessary. */
  boolean hasLine() {
    while (position == limit && !isExhausted) {
      moveWindow();
    }
    return position < limit;
  }

  private void moveWindow() {
    previousByte = position > 0 ? bytes[position - 1] : previousByte;
    origin += position;
    filledLength -= position;
    System.arraycopy(bytes, position, bytes, 0, filledLength);
    position = 0;
    if (filledLength > maxLineBytes) {
      throw createError(origin, "the line exceeds the limit of %d bytes".formatted(maxLineBytes));
    }
    if (filledLength == bytes.length - PADDING_BYTES) {
      bytes = Arrays.copyOf(bytes, Math.min(4 * filledLength, maxLineBytes + 1) + PADDING_BYTES);
    }
    ByteBuffer target =
        ByteBuffer.wrap(bytes, filledLength, bytes.length - PADDING_BYTES - filledLength);
    file.read(origin + filledLength, target);
    if (!allowsNulBytes) {
      checkNoNulByte(filledLength, target.position());
    }
    filledLength = target.position();
    if (target.hasRemaining()) {
      bytes[filledLength++] = '\n';
      hasAddedTerminator = true;
      isExhausted = true;
    }
    limit = filledLength;
    while (limit > 0 && !isTerminator(bytes[limit - 1])) {
      limit--;
    }
    if (limit >= end - origin) {
      limit = findNextLine((int) (end - origin) - 1);
      isExhausted = true;
    }
    if (skipsFirstLine && limit > 0) {
      position = findNextLine(0);
      skipsFirstLine = false;
    }
  }

  /**
   * Throws if the window has a NUL byte from {@code from} to {@code to}, as a crash leaves them.
   */
  void checkNoNulByte(int from, int to) {
    int index = hasNulByte(from, to) ? findByte((byte) 0, from, to) : to;
    if (index < to) {
      UnsupportedFormats.checkFormat(file);
      throw createError(
          origin + index,
          "found a NUL byte; the file is damaged, or is neither UTF-8 text nor in a supported binary format");
    }
  }

  /** Has no early exit, so that the compiler vectorizes it. */
  private boolean hasNulByte(int from, int to) {
    int end = to - (to - from) % Long.BYTES;
    long matches = 0;
    for (int index = from; index < end; index += Long.BYTES) {
      long word = (long) WORDS.get(bytes, index);
      matches |= (word - ONES) & ~word;
    }
    return (matches & (ONES << 7)) != 0 || findByte((byte) 0, end, to) < to;
  }

  /**
   * Returns the first index of the ASCII {@code value} at or after {@code from}, at most {@code
   * to}.
   */
  int findByte(byte value, int from, int to) {
    int index = from;
    for (; index + Long.BYTES <= to; index += Long.BYTES) {
      long word = (long) WORDS.get(bytes, index) ^ (value * ONES);
      long matches = (word - ONES) & ~word & (ONES << 7);
      if (matches != 0) {
        return index + (Long.numberOfTrailingZeros(matches) >>> 3);
      }
    }
    while (index < to && bytes[index] != value) {
      index++;
    }
    return index;
  }

  /** Returns the index after the first terminator at or after {@code index}. */
  int findNextLine(int index) {
    while (!isTerminator(bytes[index])) {
      index++;
    }
    return index + 1;
  }

  /** Returns an input error for the line that contains {@code filePosition}. */
  StaggerException createError(long filePosition, String problem) {
    return StaggerException.invalidInput(
        "%s, %s: %s".formatted(file.getName(), describeLocation(filePosition), problem));
  }

  /** Counts lines only after an error, since no reader of a later split knows its first line. */
  private String describeLocation(long filePosition) {
    String byteOffset = "line at byte offset " + filePosition;
    try {
      return filePosition > MAX_LINE_COUNT_BYTES ? byteOffset : "line " + countLines(filePosition);
    } catch (StaggerException e) {
      // A worker has only the blocks of an uploaded file that its split needs.
      return byteOffset;
    }
  }

  private long countLines(long filePosition) {
    ByteBuffer chunk = ByteBuffer.allocate(WINDOW_BYTES);
    long lineNumber = 1;
    int previous = 0;
    for (long offset = 0; offset < filePosition; offset += WINDOW_BYTES) {
      file.read(offset, chunk.clear().limit((int) Math.min(WINDOW_BYTES, filePosition - offset)));

      for (int index = 0; index < chunk.limit(); index++) {
        int character = chunk.get(index);
        if (character == '\r' || (character == '\n' && previous != '\r')) {
          lineNumber++;
        }
        previous = character;
      }
    }
    return lineNumber;
  }
}
