package io.stagger.formats.point;

import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.FileFormat;
import io.stagger.formats.file.OpenSplit;

/** A format that can hold points. */
public interface PointFormat extends FileFormat {
  RowDecoder createRowDecoder(OpenSplit split, ReadOptions options);
}
