package io.stagger.formats.npy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stagger.api.result.ElementType;
import io.stagger.formats.file.OpenSplit;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The description at the start of a {@code .npy} file.
 *
 * @param typeCode the kind and byte size of an element, such as {@code f4}. NumPy saves bfloat16 as
 *     {@code V2}.
 * @param dataStart the file position of the first element
 */
public record NpyHeader(
    String typeCode, ByteOrder byteOrder, boolean isFortranOrder, long[] shape, int dataStart) {
  /** The length of {@link #encode}'s result. */
  public static final int ENCODED_BYTES = 128;

  private static final String MAGIC = "\u0093NUMPY";
  private static final int MAX_DICTIONARY_BYTES = 65_535;
  private static final Pattern DESCR = Pattern.compile("['\"]descr['\"]\\s*:\\s*['\"]?([^'\"]*)");
  private static final Pattern NUMERIC_TYPE = Pattern.compile("[<>|=](f[248]|[iu][1248]|b1|V2)");
  private static final Pattern ORDER =
      Pattern.compile("['\"]fortran_order['\"]\\s*:\\s*(True|False)");
  private static final Pattern SHAPE = Pattern.compile("['\"]shape['\"]\\s*:\\s*\\(([\\dL, ]*)\\)");

  /** Returns the header of a little-endian, row-major array of one or two dimensions. */
  public static byte[] encode(ElementType type, long... shape) {
    return encode(getTypeCode(type), shape);
  }

  /** Takes NumPy's {@code typeCode} without the byte order, such as {@code f2}. */
  public static byte[] encode(String typeCode, long... shape) {
    String lengths =
        Arrays.stream(shape).mapToObj(Long::toString).collect(Collectors.joining(", "));
    String dictionary =
        "{'descr': '<%s', 'fortran_order': False, 'shape': (%s), }"
            .formatted(typeCode, shape.length == 1 ? lengths + "," : lengths);
    int dictionaryBytes = ENCODED_BYTES - 10;
    String padding = " ".repeat(dictionaryBytes - dictionary.length() - 1) + "\n";
    return (MAGIC + "\1\0" + (char) dictionaryBytes + "\0" + dictionary + padding)
        .getBytes(ISO_8859_1);
  }

  static String getTypeCode(ElementType type) {
    return switch (type) {
      case INT32 -> "i4";
      case INT64 -> "i8";
      case FLOAT32 -> "f4";
      case FLOAT64 -> "f8";
    };
  }

  /** Reads the header of a numeric array, and checks it against the size of the file. */
  public static NpyHeader read(OpenSplit file) {
    ByteBuffer prefix = readBytes(file, 0, 12);
    int version = prefix.get(6);
    if (!ISO_8859_1.decode(prefix.slice(0, 6)).toString().equals(MAGIC)
        || version < 1
        || version > 3) {
      throw file.createError("expected a .npy file of format version 1, 2 or 3");
    }
    int length = version == 1 ? prefix.getChar(8) : prefix.getInt(8);
    if (length < 0 || length > MAX_DICTIONARY_BYTES) {
      throw file.createError(
          "the .npy header length %d exceeds %d bytes"
              .formatted(Integer.toUnsignedLong(length), MAX_DICTIONARY_BYTES));
    }
    int start = version == 1 ? 10 : 12;
    String dictionary = ISO_8859_1.decode(readBytes(file, start, length)).toString();
    String descr = findValue(file, dictionary, DESCR, "descr");
    if (!NUMERIC_TYPE.matcher(descr).matches()) {
      throw file.createError(
          "dtype '%.20s' is not supported; save the array as float16, float32 or float64"
              .formatted(descr));
    }
    try {
      NpyHeader header =
          new NpyHeader(
              descr.substring(1),
              descr.startsWith(">") ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN,
              findValue(file, dictionary, ORDER, "fortran_order").equals("True"),
              Arrays.stream(findValue(file, dictionary, SHAPE, "shape").split("[L, ]", -1))
                  .filter(text -> !text.isEmpty())
                  .mapToLong(Long::parseLong)
                  .toArray(),
              start + length);
      header.checkFileSize(file, descr);
      return header;
    } catch (NumberFormatException | ArithmeticException e) {
      throw file.createError("the shape in the .npy header is too large: " + e.getMessage());
    }
  }

  void checkFileSize(OpenSplit file, String descr) {
    long fileSize = getFileSize();
    if (!file.isCompressed() && file.getStoredSize() != fileSize) {
      throw file.createError(
          "the file is %s: shape %s of dtype '%s' needs %d bytes, but it has %d"
              .formatted(
                  file.getStoredSize() < fileSize ? "truncated" : "longer than its array",
                  Arrays.toString(shape),
                  descr,
                  fileSize,
                  file.getStoredSize()));
    }
  }

  public int getElementBytes() {
    return typeCode.charAt(1) - '0';
  }

  private long getFileSize() {
    return Math.addExact(
        dataStart, Arrays.stream(shape).reduce(getElementBytes(), Math::multiplyExact));
  }

  private static String findValue(OpenSplit file, String dictionary, Pattern pattern, String key) {
    Matcher matcher = pattern.matcher(dictionary);
    if (!matcher.find()) {
      throw file.createError("the .npy header has no valid '%s'".formatted(key));
    }
    return matcher.group(1);
  }

  private static ByteBuffer readBytes(OpenSplit file, int position, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    file.read(position, bytes);
    if (bytes.hasRemaining()) {
      throw file.createError(
          "the file is truncated at byte %d, inside the .npy header"
              .formatted(position + bytes.position()));
    }
    return bytes.flip();
  }
}
