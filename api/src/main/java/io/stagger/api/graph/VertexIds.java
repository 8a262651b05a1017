package io.stagger.api.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;

/** A sequence of vertex ids as the user gave them. Callers must not modify the arrays. */
public sealed interface VertexIds {
  int getCount();

  /** Returns the id at {@code index} as text. */
  String formatId(int index);

  /** Returns the index of {@code id}, or -1 if it is absent. Takes linear time. */
  int findIndex(String id);

  /** Returns the ids at {@code indexes}, in that order. */
  VertexIds selectIds(int[] indexes);

  /** Returns the ids from index {@code from} inclusive to {@code to} exclusive. */
  VertexIds copyRange(int from, int to);

  /** Returns the same bits as unsigned or as signed ids. String ids are unchanged. */
  default VertexIds withSignedness(boolean isUnsigned) {
    return this instanceof Numeric numeric ? new Numeric(numeric.values(), isUnsigned) : this;
  }

  /** Returns the ids of {@code parts}, which are at least one and all of one kind, in order. */
  static VertexIds concatenate(List<VertexIds> parts) {
    int count = parts.stream().mapToInt(VertexIds::getCount).sum();
    if (parts.getFirst() instanceof Numeric first) {
      LongBuffer values = LongBuffer.allocate(count);
      parts.forEach(part -> values.put(((Numeric) part).values()));
      return new Numeric(values.array(), first.isUnsigned());
    }
    ByteArrayOutputStream utf8 = new ByteArrayOutputStream();
    IntBuffer offsets = IntBuffer.allocate(count + 1).put(0);
    for (VertexIds part : parts) {
      Text text = (Text) part;
      int start = utf8.size();
      Arrays.stream(text.offsets()).skip(1).forEach(end -> offsets.put(start + end));
      utf8.writeBytes(text.utf8());
    }
    return new Text(utf8.toByteArray(), offsets.array());
  }

  /**
   * 64-bit ids.
   *
   * @param isUnsigned whether a negative value stands for an id of 2^63 or more. All ids of a
   *     dataset agree on it.
   */
  record Numeric(long[] values, boolean isUnsigned) implements VertexIds {
    /** Creates signed ids. */
    public Numeric(long[] values) {
      this(values, false);
    }

    @Override
    public int getCount() {
      return values.length;
    }

    @Override
    public String formatId(int index) {
      return isUnsigned ? Long.toUnsignedString(values[index]) : Long.toString(values[index]);
    }

    @Override
    public int findIndex(String id) {
      long value;
      try {
        value = isUnsigned ? Long.parseUnsignedLong(id) : Long.parseLong(id);
      } catch (NumberFormatException e) {
        return -1;
      }
      for (int index = 0; index < values.length; index++) {
        if (values[index] == value) {
          return index;
        }
      }
      return -1;
    }

    @Override
    public Numeric selectIds(int[] indexes) {
      long[] selected = new long[indexes.length];
      for (int i = 0; i < indexes.length; i++) {
        selected[i] = values[indexes[i]];
      }
      return new Numeric(selected, isUnsigned);
    }

    @Override
    public Numeric copyRange(int from, int to) {
      return new Numeric(Arrays.copyOfRange(values, from, to), isUnsigned);
    }
  }

  /**
   * String ids.
   *
   * @param utf8 the concatenated ids
   * @param offsets the start of each id in {@code utf8}, followed by the length of {@code utf8}
   */
  record Text(byte[] utf8, int[] offsets) implements VertexIds {
    @Override
    public int getCount() {
      return offsets.length - 1;
    }

    @Override
    public String formatId(int index) {
      return new String(utf8, offsets[index], offsets[index + 1] - offsets[index], UTF_8);
    }

    @Override
    public int findIndex(String id) {
      byte[] value = id.getBytes(UTF_8);
      for (int index = 0; index < getCount(); index++) {
        if (Arrays.equals(utf8, offsets[index], offsets[index + 1], value, 0, value.length)) {
          return index;
        }
      }
      return -1;
    }

    @Override
    public Text selectIds(int[] indexes) {
      int[] starts = new int[indexes.length + 1];
      for (int i = 0; i < indexes.length; i++) {
        starts[i + 1] = Math.addExact(starts[i], offsets[indexes[i] + 1] - offsets[indexes[i]]);
      }
      byte[] selected = new byte[starts[indexes.length]];
      for (int i = 0; i < indexes.length; i++) {
        System.arraycopy(utf8, offsets[indexes[i]], selected, starts[i], starts[i + 1] - starts[i]);
      }
      return new Text(selected, starts);
    }

    @Override
    public Text copyRange(int from, int to) {
      int[] starts = new int[to - from + 1];
      for (int i = 0; i < starts.length; i++) {
        starts[i] = offsets[from + i] - offsets[from];
      }
      return new Text(Arrays.copyOfRange(utf8, offsets[from], offsets[to]), starts);
    }
  }
}
