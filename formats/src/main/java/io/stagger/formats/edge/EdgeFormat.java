package io.stagger.formats.edge;

import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.FileFormat;
import io.stagger.formats.file.OpenSplit;

/** A format that can hold a graph input. */
public interface EdgeFormat extends FileFormat {
  FileHead readEdgeHead(OpenSplit file, RowShape shape, ReadOptions options);

  /** Returns a reader that closes {@code split}. */
  EdgeReader createEdgeReader(OpenSplit split, RowShape shape, IdType idType, ReadOptions options);
}
