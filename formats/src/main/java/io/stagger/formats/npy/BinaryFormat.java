package io.stagger.formats.npy;

import io.stagger.formats.Column;
import io.stagger.formats.ColumnSelection;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.point.PointColumns;
import io.stagger.formats.point.PointFormat;
import io.stagger.formats.point.RowDecoder;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A format of rows that have one size. */
abstract class BinaryFormat implements PointFormat {
  abstract BinaryLayout readLayout(OpenSplit split);

  static String getSuffix(String fileName) {
    return fileName.substring(Math.max(0, fileName.lastIndexOf('.')));
  }

  @Override
  public FileHead readPointHead(OpenSplit file, ReadOptions options) {
    return new BinaryRowDecoder(file, readLayout(file), _ -> options.columns().isEmpty(), options)
        .readHead();
  }

  @Override
  public RowDecoder createRowDecoder(OpenSplit split, IdType idType, ReadOptions options) {
    BinaryLayout layout = readLayout(split);
    Column unnamed = Column.of("", Column.Kind.REAL, Column.Role.DATA);
    FileHead head =
        split.getStart() == 0
            ? readPointHead(split, options)
            : new FileHead(
                split.getName(),
                FileHead.Evidence.ROWS,
                FileHead.Header.NONE,
                Collections.nCopies(layout.getDimensionCount(), unnamed));
    boolean selectsAll = options.columns().isEmpty() || head.isEmpty();
    List<Integer> selection =
        selectsAll
            ? IntStream.range(0, head.columns().size()).boxed().toList()
            : ColumnSelection.resolveIndexes("--columns", options.columns(), head);
    if (split.getStart() == 0) {
      PointColumns.checkSample(head, selection, options);
    }
    return selectsAll
        ? new BinaryRowDecoder(split, layout, _ -> true, options)
        : new SelectedColumns(
            new BinaryRowDecoder(split, layout, Set.copyOf(selection)::contains, options),
            selection);
  }
}
