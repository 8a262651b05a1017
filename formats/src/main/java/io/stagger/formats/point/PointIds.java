package io.stagger.formats.point;

import io.stagger.api.graph.VertexIds;
import io.stagger.formats.IdSigns;
import io.stagger.formats.IdSink;
import io.stagger.formats.IdType;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/** Collects the ids of the rows of one read. */
final class PointIds implements IdSink {
  private final ByteArrayOutputStream text = new ByteArrayOutputStream();

  /** Each integer id, or the end of each string id in {@link #text}. */
  private long[] values = new long[16];

  private int count;
  private IdSigns idSigns = IdSigns.NONE;

  @Override
  public void setId(int idIndex, long id, IdSigns signs) {
    if (count == values.length) {
      values = Arrays.copyOf(values, 2 * count);
    }
    values[count++] = id;
    idSigns = idSigns.merge(signs);
  }

  @Override
  public void appendTextId(byte[] bytes, int start, int length) {
    text.write(bytes, start, length);
    setId(0, text.size(), IdSigns.NONE);
  }

  /** Removes the ids, and keeps their signs. */
  void clear() {
    count = 0;
    text.reset();
  }

  IdSigns getSigns() {
    return idSigns;
  }

  VertexIds copyIds(IdType type) {
    if (type == IdType.INTEGER) {
      return new VertexIds.Numeric(Arrays.copyOf(values, count));
    }
    int[] offsets = new int[count + 1];
    for (int index = 0; index < count; index++) {
      offsets[index + 1] = (int) values[index];
    }
    return new VertexIds.Text(text.toByteArray(), offsets);
  }
}
