package io.stagger.formats.npy;

import io.stagger.formats.Column;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.point.PointColumns;
import io.stagger.formats.point.PointFormat;
import io.stagger.formats.point.RowDecoder;

/** A format of rows that have one size. */
abstract class BinaryFormat implements PointFormat {
  abstract BinaryLayout readLayout(OpenSplit split);

  @Override
  public FileHead readPointHead(OpenSplit file, ReadOptions options) {
    return new BinaryRowDecoder(file, readLayout(file), options).readHead();
  }

  @Override
  public RowDecoder createRowDecoder(OpenSplit split, IdType idType, ReadOptions options) {
    if (split.getStart() == 0) {
      FileHead head = readPointHead(split, options);
      PointColumns.checkSample(head, head.listIndexes(Column.Role.DATA), options);
    }
    return new BinaryRowDecoder(split, readLayout(split), options);
  }
}
