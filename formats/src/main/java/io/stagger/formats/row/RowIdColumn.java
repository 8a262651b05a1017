package io.stagger.formats.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.BadRowException;
import io.stagger.formats.IdSigns;
import io.stagger.formats.IdSink;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.StringIdRules;
import io.stagger.formats.UnmatchedIdException;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.text.Numbers;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts the values of one column to ids, and applies the {@link StringIdRules} to strings. */
final class RowIdColumn {
  private static final int FLOAT16_PRECISION = 11;

  private final RowSource source;
  private final int column;
  private final IdType idType;
  private final ReadOptions options;
  private final @Nullable Boolean trimsIds;
  private final int floatPrecision;
  private final List<String> sampleIds;
  private final @Nullable StringIdRules rules;

  RowIdColumn(RowSource source, int column, IdType idType, ReadOptions options) {
    this.source = source;
    this.column = column;
    this.idType = idType;
    this.options = options;
    boolean isVerbatim =
        idType == IdType.STRING
            && source.isBinary(column)
            && StringIdRules.containsBinaryId(readSample(source, column));
    trimsIds = isVerbatim ? Boolean.FALSE : options.trimsIds();
    floatPrecision = source.isFloat16(column) ? FLOAT16_PRECISION : Float.PRECISION;
    boolean checksIds = idType == IdType.STRING && options.checksTextIds() && !isVerbatim;
    sampleIds = checksIds ? readSample(source, column) : List.of();
    rules = checksIds ? new StringIdRules(sampleIds, options) : null;
  }

  /** Returns the values of {@code column} in the first rows as text, without the nulls. */
  static List<String> readSample(RowSource source, int column) {
    return source.sampleColumn(column).stream()
        .flatMap(value -> RowValues.listElements(value).stream())
        .filter(Objects::nonNull)
        .map(value -> value instanceof byte[] bytes ? new String(bytes, UTF_8) : value.toString())
        .toList();
  }

  /** Returns the ids of the file's first rows, or an empty list if no rule applies to them. */
  List<String> listSampleIds() {
    return sampleIds;
  }

  /** Passes {@code value} to {@code sink} as an id. Passes nothing if it throws. */
  void readId(@Nullable Object value, int idIndex, IdSink sink) {
    if (idType == IdType.STRING) {
      byte[] id =
          value instanceof byte[] bytes
              ? checkText(bytes)
              : convertToInteger(value).toString().getBytes(UTF_8);
      sink.appendTextId(id, 0, id.length);
    } else if (value instanceof Long id) {
      sink.setId(idIndex, id, IdSigns.of(id, false));
    } else {
      BigInteger id = value instanceof byte[] bytes ? parseInteger(bytes) : convertToInteger(value);
      if (!RowValues.fitsIn64Bits(id)) {
        throw createIntegerError(value);
      }
      sink.setId(idIndex, id.longValue(), IdSigns.of(id.longValue(), id.signum() > 0));
    }
  }

  /**
   * Another spelling, such as {@code 07}, needs {@code --ids integer}, and never counts in a warm
   * start.
   */
  private BigInteger parseInteger(byte[] bytes) {
    String text = new String(trimBlanks(bytes), UTF_8);
    return Numbers.parseDecimalId(text)
        .filter(id ->
            id.toString().equals(text) || (options.idType() != null && !options.isWarmStart()))
        .orElseThrow(
            () -> options.isWarmStart() ? new UnmatchedIdException() : createIntegerError(bytes));
  }

  /** A floating-point number counts only if it is too small to be a rounded id. */
  private BigInteger convertToInteger(@Nullable Object value) {
    return switch (value) {
      case BigInteger id -> id;
      case Long id -> BigInteger.valueOf(id);
      case Number number
          when number.doubleValue() == Math.rint(number.doubleValue())
              && Math.getExponent(number.doubleValue())
                  < (number instanceof Float ? floatPrecision : Double.PRECISION) ->
          BigInteger.valueOf(number.longValue());
      case null, default ->
          throw createValueError(
              value, "a string, or an integer that its type cannot have rounded");
    };
  }

  private byte[] checkText(byte[] bytes) {
    byte[] id = trimBlanks(bytes);
    if (id.length == 0 || id.length > FileSplit.MAX_ROW_BYTES) {
      throw createValueError(id, "1 byte to 1 MiB long");
    }
    if (rules != null) {
      String expected =
          rules.findDefect(id, 0, id.length, /* isQuoted= */ false, /* isAscii= */ false);
      if (expected != null) {
        throw createValueError(id, expected);
      }
      String ambiguity = rules.findAmbiguity(id, 0, id.length);
      if (ambiguity != null) {
        throw source.createRowError(ambiguity);
      }
    }
    return id;
  }

  private byte[] trimBlanks(byte[] bytes) {
    int start = 0;
    int end = bytes.length;
    while (start < end && (bytes[start] == ' ' || bytes[start] == '\t')) {
      start++;
    }
    while (start < end && (bytes[end - 1] == ' ' || bytes[end - 1] == '\t')) {
      end--;
    }
    if (end - start == bytes.length || Boolean.FALSE.equals(trimsIds)) {
      return bytes;
    }
    if (trimsIds == null) {
      throw source.createRowError(
          "the id %s starts or ends with a blank; %s"
              .formatted(
                  StringIdRules.quoteId(new String(bytes, UTF_8)),
                  options.formatChoice("trim", "true", "blanks are not part of an id", "false")));
    }
    return Arrays.copyOfRange(bytes, start, end);
  }

  private BadRowException createIntegerError(@Nullable Object value) {
    return createValueError(value, "an integer of 64 bits (pass --ids string for other ids)");
  }

  private BadRowException createValueError(@Nullable Object value, String expected) {
    return RowValues.createValueError(source.getHead(), column, value, expected);
  }
}
