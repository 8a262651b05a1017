package io.stagger.formats.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.Column;
import io.stagger.formats.IdSigns;
import io.stagger.formats.IdSink;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.StringIdRules;
import io.stagger.formats.UnmatchedIdException;
import io.stagger.formats.edge.IdSample;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.text.Numbers;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the ids of one column, and applies the {@link StringIdRules} to strings. */
final class ParquetIdColumn {
  private static final int SAMPLE_ROW_COUNT = 1024;

  private final ParquetTable table;
  private final ParquetColumn column;
  private final IdType idType;
  private final ReadOptions options;
  private final boolean hasText;
  private final @Nullable Boolean trimsIds;
  private final List<String> sampleIds;
  private final @Nullable StringIdRules rules;
  private @Nullable String ambiguity;

  ParquetIdColumn(
      ParquetTable table, int field, boolean isTarget, IdType idType, ReadOptions options) {
    this.table = table;
    this.idType = idType;
    this.options = options;
    boolean isJoinedList = isTarget && options.targetSeparator() != null;
    column =
        table.openIdColumn(
            field,
            idType == IdType.STRING
                || options.idType() != null
                || options.isWarmStart()
                || isJoinedList,
            /* allowsLists= */ isTarget && !isJoinedList);
    hasText = column.getLeaf().getKind() == Column.Kind.TEXT;
    List<String> sample = idType == IdType.STRING ? readSample(table, field) : List.of();
    // Some writers annotate no string, so only the content tells text from binary hashes.
    boolean isBinary =
        column.getLeaf().getTypeName().equals("BYTE_ARRAY")
            && StringIdRules.containsBinaryId(sample);
    boolean isVerbatim = isBinary || table.isResultTable();
    trimsIds = isVerbatim ? Boolean.FALSE : options.trimsIds();
    boolean checksIds = options.checksTextIds() && !isVerbatim;
    sampleIds = checksIds ? sample : List.of();
    rules =
        checksIds
            ? new StringIdRules(
                isTarget ? IdSample.splitTargets(sampleIds, options) : sampleIds, options)
            : null;
  }

  /** Every split reads the first rows of the file, so that all apply the same rules. */
  static List<String> readSample(ParquetTable table, int field) {
    ParquetTable copy = table.copyWholeTable();
    ParquetColumn values = copy.openLeaves(field).getFirst();
    List<String> ids = new ArrayList<>();
    Column.Kind kind = values.getLeaf().getKind();
    int rowCount =
        table.getRowCount() > 0 && (kind == Column.Kind.TEXT || kind == Column.Kind.INTEGER)
            ? SAMPLE_ROW_COUNT
            : 0;
    boolean isInList = false;
    for (int row = 0; row < rowCount && (isInList || copy.startRow()); row++) {
      if (!values.isNull()) {
        ids.add(UTF_8.decode(values.formatId()).toString());
      }
      isInList = values.consumeValue();
    }
    return ids;
  }

  ParquetColumn getValues() {
    return column;
  }

  /** Returns the ids of the file's first rows, or an empty list if no rule applies to them. */
  List<String> listSampleIds() {
    return sampleIds;
  }

  /** Passes the current value to {@code sink} as an id. */
  void readId(int idIndex, IdSink sink) {
    ambiguity = null;
    if (column.isNull()) {
      throw column.createValueError("null", "present");
    }
    if (idType == IdType.STRING || hasText) {
      ByteBuffer id = column.formatId();
      readText(idIndex, id.array(), id.arrayOffset() + id.position(), id.remaining(), sink);
    } else {
      column.readIntegerId(idIndex, sink);
    }
  }

  /** Passes the text of the current value, or of one of its elements, to {@code sink} as an id. */
  void readText(int idIndex, byte[] bytes, int start, int length, IdSink sink) {
    ambiguity = null;
    int end = start + length;
    boolean dropsBlanks = Boolean.TRUE.equals(trimsIds);
    while (dropsBlanks && start < end && isBlank(bytes[start])) {
      start++;
    }
    while (dropsBlanks && start < end && isBlank(bytes[end - 1])) {
      end--;
    }
    if (idType == IdType.INTEGER) {
      BigInteger id = parseInteger(new String(bytes, start, end - start, UTF_8));
      sink.setId(idIndex, id.longValue(), IdSigns.of(id.longValue(), id.signum() > 0));
      return;
    }
    if (start == end || end - start > FileSplit.MAX_ROW_BYTES) {
      throw column.createValueError((end - start) + " bytes long", "1 byte to 1 MiB long");
    }
    if (rules != null) {
      applyRules(rules, bytes, start, end - start);
    }
    // Parquet has no syntax that could explain a blank.
    if (trimsIds == null && (isBlank(bytes[start]) || isBlank(bytes[end - 1]))) {
      ambiguity =
          "the id %s starts or ends with a blank; %s"
              .formatted(
                  quoteId(bytes, start, end - start),
                  options.formatChoice("trim", "true", "blanks are not part of an id", "false"));
    }
    sink.appendTextId(bytes, start, end - start);
  }

  private void applyRules(StringIdRules idRules, byte[] bytes, int start, int length) {
    String expected =
        idRules.findDefect(bytes, start, length, /* isQuoted= */ false, /* isAscii= */ false);
    if (expected != null) {
      throw column.createValueError(quoteId(bytes, start, length), expected);
    }
    ambiguity = idRules.findAmbiguity(bytes, start, length);
  }

  /** Throws if the last id has two meanings. Call it once the row is known to be kept. */
  void checkNotAmbiguous() {
    if (ambiguity != null) {
      throw table.createRowError(ambiguity);
    }
  }

  /**
   * Another spelling, such as {@code 07}, needs {@code --ids integer}. A warm start may come from a
   * graph of strings, in which it is another id.
   */
  private BigInteger parseInteger(String text) {
    Optional<BigInteger> id =
        Numbers.parseDecimalId(text)
            .filter(value ->
                value.toString().equals(text)
                    || (options.idType() != null && !options.isWarmStart()));
    return id.orElseThrow(() ->
        options.isWarmStart()
            ? new UnmatchedIdException()
            : column.createValueError(
                StringIdRules.quoteId(text),
                "an integer of 64 bits (pass --ids string for other ids)"));
  }

  private static boolean isBlank(byte character) {
    return character == ' ' || character == '\t';
  }

  private static String quoteId(byte[] bytes, int start, int length) {
    return StringIdRules.quoteId(new String(bytes, start, length, UTF_8));
  }
}
