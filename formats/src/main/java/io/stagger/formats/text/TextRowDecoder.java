package io.stagger.formats.text;

import io.stagger.formats.BadRowException;
import io.stagger.formats.Column;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdSink;
import io.stagger.formats.IdType;
import io.stagger.formats.QuoteSummary;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.point.EmptyRows;
import io.stagger.formats.point.PointColumns;
import io.stagger.formats.point.RoundingCheck;
import io.stagger.formats.point.RowDecoder;
import io.stagger.formats.point.ZeroVectors;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes one point a line. A value is rounded to float64 and then to float32, as NumPy does. */
final class TextRowDecoder implements RowDecoder {

  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+(\\.0*)?");

  private final int[] columns;

  /** The length of the vector in each of {@link #columns}, or 0 for a number. */
  private final int[] vectorLengths;

  private final int dimensionCount;
  private final VectorField vector = new VectorField();
  private final RowCursor rows;
  private final @Nullable TextIdColumn idColumn;
  private final int idField;
  private final boolean rejectsZeroVectors;
  private final RoundingCheck rounding;

  /** Names that would pass as coordinates in the middle of concatenated files; or else empty. */
  private final HeaderNames numericNames;

  private final long declaredRowCount;
  private long badRowCount;
  private long emptyRowPosition = -1;

  TextRowDecoder(OpenSplit split, IdType idType, ReadOptions options) {
    rounding = new RoundingCheck(options);
    TextLayout layout = new TextLayout(split, null, options);
    layout.checkFirstRows();
    declaredRowCount = layout.findDeclaredRowCount();
    FileHead head = layout.createHead();
    List<Integer> selection = PointColumns.matchColumns(head, options);
    PointColumns.checkSample(head, selection, options);
    rows = new RowCursor(split, layout, layout.getDialect(), head, idType, options);
    idColumn =
        options.idColumn() == null || head.isEmpty()
            ? null
            : new TextIdColumn(rows, selection.getFirst(), layout.listDataRows(), idType, options);
    idField = idColumn == null ? -1 : selection.getFirst();
    rejectsZeroVectors = options.rejectsZeroVectors();
    columns = options.listCoordinates(selection).stream().mapToInt(index -> index).toArray();
    boolean hasReals =
        head.columns().stream().anyMatch(column -> column.kind() == Column.Kind.REAL);
    List<String> names = HeaderNames.listNames(head, columns);
    numericNames =
        new HeaderNames(
            hasReals && names.stream().allMatch(INTEGER.asMatchPredicate()) ? names : List.of());
    vectorLengths =
        IntStream.of(columns)
            .map(column ->
                head.columns().get(column).kind() == Column.Kind.VECTOR
                    ? VectorField.findLength(layout.listDataRows(), column)
                    : 0)
            .toArray();
    dimensionCount = IntStream.of(vectorLengths).map(length -> Math.max(1, length)).sum();
    if (columns.length > 0) {
      RowDecoder.checkDimensionCount(split, dimensionCount);
    }
  }

  @Override
  public int getDimensionCount() {
    return dimensionCount;
  }

  @Override
  public List<Integer> listColumnLengths() {
    return columns.length > 1 && dimensionCount > columns.length
        ? IntStream.of(vectorLengths).mapToObj(length -> Math.max(1, length)).toList()
        : List.of();
  }

  @Override
  public QuoteSummary getQuoteSummary() {
    return rows.getQuoteSummary();
  }

  @Override
  public long getDeclaredRowCount() {
    return declaredRowCount;
  }

  @Override
  public long getEmptyRowPosition() {
    return emptyRowPosition;
  }

  @Override
  public long getBadRowCount() {
    return badRowCount;
  }

  @Override
  public int decodeRows(float[] target, int maxRowCount, IdSink ids) {
    int rowCount = 0;
    while (rowCount < maxRowCount && rows.hasLine()) {
      try {
        if (rows.readLine()) {
          if (emptyRowPosition >= 0) {
            throw rows.getLines().createError(emptyRowPosition, EmptyRows.PROBLEM);
          }
          decodeRow(rows.getFields(), target, rowCount * dimensionCount);
          if (idColumn != null) {
            idColumn.readId(0, ids);
          }
          rows.checkNotAmbiguous();
          rowCount++;
        } else if (idColumn == null && emptyRowPosition < 0) {
          emptyRowPosition = rows.getEmptyRowPosition();
        }
      } catch (BadRowException e) {
        rows.checkBadRowCount(++badRowCount, e);
      }
    }
    return rowCount;
  }

  private void decodeVector(Fields fields, int columnIndex, float[] target, int offset) {
    int column = columns[columnIndex];
    int length = vectorLengths[columnIndex];
    boolean isValid = vector.parseField(fields, column) == length;
    for (int index = 0; isValid && index < length; index++) {
      float value = (float) vector.getValue(index);
      isValid = Float.isFinite(value);
      if (rounding.isDistortedFloat64(vector.getValue(index))) {
        rows.deferError(RoundingCheck.describeDistortion(Integer.toString(column + 1), value));
      }
      target[offset + index] = value;
    }
    if (!isValid) {
      throw rows.createFieldError(column, "a list of %d finite float32 numbers".formatted(length));
    }
  }

  private void decodeRow(Fields fields, float[] target, int offset) {
    numericNames.checkNotRepeated(fields, columns);
    int position = offset;
    for (int dimension = 0; dimension < columns.length; dimension++) {
      if (vectorLengths[dimension] > 0) {
        decodeVector(fields, dimension, target, position);
        position += vectorLengths[dimension];
        continue;
      }
      double parsed = fields.parseDouble(columns[dimension]);
      float value = (float) parsed;
      if (!Float.isFinite(value)) {
        throw rows.createFieldError(columns[dimension], "a finite float32 number");
      }
      if (rounding.mayBeDistorted(parsed)
          && rounding.isDistorted(
              parsed, INTEGER.matcher(fields.getText(columns[dimension])).matches())) {
        rows.deferError(
            RoundingCheck.describeDistortion(Integer.toString(columns[dimension] + 1), value));
      }
      target[position++] = value;
    }
    if (rejectsZeroVectors && ZeroVectors.isZeroVector(target, offset, dimensionCount)) {
      throw new BadRowException(
          ZeroVectors.describeProblem(idField < 0 ? null : fields.getText(idField)));
    }
  }
}
