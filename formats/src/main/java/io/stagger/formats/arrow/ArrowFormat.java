package io.stagger.formats.arrow;

import io.stagger.formats.Column;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.row.RowFormat;
import io.stagger.formats.row.RowSource;
import java.nio.ByteBuffer;
import java.util.List;

/** An Arrow IPC stream or file. Version 2 of Feather is such a file. */
public final class ArrowFormat extends RowFormat {
  private static final List<String> SUFFIXES = List.of(".arrow", ".arrows", ".feather", ".ipc");

  @Override
  public boolean matchesFile(String fileName, ByteBuffer head) {
    // The byte 0xFF is not UTF-8, and the magic number of a file ends in NUL bytes.
    return head.getInt(0) == ArrowMessages.CONTINUATION
        || head.getLong(0) == ArrowMessages.FILE_MAGIC;
  }

  @Override
  public boolean predictsMagic(String fileName) {
    return SUFFIXES.stream().anyMatch(fileName::endsWith);
  }

  @Override
  public boolean predictsCompressedRows(String fileName) {
    return predictsMagic(fileName);
  }

  @Override
  public boolean readsOutsideSplit(ByteBuffer head) {
    return true;
  }

  @Override
  protected RowSource openRows(OpenSplit split) {
    return ArrowMessages.translateErrors(split, () -> new ArrowSource(split, Column.Role.KEY));
  }

  /** Labels that only the metadata holds are no coordinate, unless an option selects them. */
  @Override
  protected RowSource openPointRows(OpenSplit split) {
    return ArrowMessages.translateErrors(split, () -> new ArrowSource(split, Column.Role.OPTIONAL));
  }
}
