package io.stagger.formats.point;

import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.FileFormat;
import io.stagger.formats.file.OpenSplit;

/** A format that can hold points. */
public interface PointFormat extends FileFormat {
  FileHead readPointHead(OpenSplit file, ReadOptions options);

  RowDecoder createRowDecoder(OpenSplit split, IdType idType, ReadOptions options);
}
