package io.stagger.formats.npy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.EdgeFormat;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.point.RowDecoder;
import io.stagger.formats.row.RowEdgeReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A NumPy array with one point a row, or with a graph input. */
public final class NpyFormat extends BinaryFormat implements EdgeFormat {
  private static final int MAGIC = 0x4D554E93;

  @Override
  public boolean matchesFile(String fileName, ByteBuffer head) {
    return head.getInt(0) == MAGIC;
  }

  @Override
  public boolean predictsMagic(String fileName) {
    return fileName.endsWith(".npy");
  }

  @Override
  public boolean readsOutsideSplit(ByteBuffer head) {
    // The only boolean in a header is fortran_order. An array of 2 or 3 rows may be transposed
    // edges.
    String header = ISO_8859_1.decode(head).toString();
    return header.contains("True") || header.contains("(2,") || header.contains("(3,");
  }

  @Override
  public FileHead readEdgeHead(OpenSplit file, RowShape shape, ReadOptions options) {
    return new NpyEdgeSource(file, shape, options).getHead();
  }

  @Override
  public long[] measureColumns(OpenSplit file, @Nullable RowShape shape, ReadOptions options) {
    FileHead head =
        shape == null ? readPointHead(file, options) : readEdgeHead(file, shape, options);
    return head.columns().stream().mapToLong(_ -> 1).toArray();
  }

  @Override
  public EdgeReader createEdgeReader(
      OpenSplit split, RowShape shape, IdType idType, ReadOptions options) {
    return new RowEdgeReader(
        split, new NpyEdgeSource(split, shape, options), shape, idType, options);
  }

  @Override
  BinaryLayout readLayout(OpenSplit split) {
    NpyHeader header = NpyHeader.read(split);
    if (header.shape().length != 2) {
      throw split.createError(
          "expected a 2-D array of points, but the shape is " + Arrays.toString(header.shape()));
    }
    RowDecoder.checkDimensionCount(split, header.shape()[1]);

    return new BinaryLayout(header, 0);
  }
}
