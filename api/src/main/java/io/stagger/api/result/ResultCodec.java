package io.stagger.api.result;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The format of the blocks that a manifest names with the role {@link #ROLE}: a version, then three
 * length-prefixed sections for each part, which hold its name, its description and its values. A
 * third column follows its table, as a part of FLOAT32 values with an empty description.
 */
public final class ResultCodec {
  public static final String ROLE = "result";

  private static final int VERSION = 1;
  private static final List<ElementType> TYPES = List.of(ElementType.values());

  private ResultCodec() {}

  /** Copies {@code parts} into one block of less than 2 GiB. */
  public static MemorySegment encode(List<? extends ResultPart> parts) {
    List<MemorySegment> sections = new ArrayList<>();
    for (ResultPart part : parts) {
      sections.add(MemorySegment.ofArray(part.name().getBytes(US_ASCII)));
      sections.add(MemorySegment.ofBuffer(describePart(part).toBuffer()));
      sections.add(part.values().content());
      if (part instanceof ResultPart.Table table && table.thirdColumn() != null) {
        sections.add(MemorySegment.ofArray(table.thirdColumn().name().getBytes(US_ASCII)));
        sections.add(MemorySegment.ofArray(new byte[0]));
        sections.add(MemorySegment.ofArray(table.thirdColumn().values()));
      }
    }
    long byteCount = Integer.BYTES;
    for (MemorySegment section : sections) {
      byteCount += Integer.BYTES + section.byteSize();
    }
    byte[] block = new byte[Math.toIntExact(byteCount)];
    ByteBuffer buffer = ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN).putInt(VERSION);
    for (MemorySegment section : sections) {
      int length = (int) section.byteSize();
      MemorySegment.ofBuffer(buffer.putInt(length)).copyFrom(section);
      buffer.position(buffer.position() + length);
    }
    return MemorySegment.ofArray(block);
  }

  private static ColumnWriter describePart(ResultPart part) {
    ColumnWriter writer = new ColumnWriter().writeInt(TYPES.indexOf(part.values().type()));
    if (part instanceof ResultPart.ArraySlice slice) {
      return writer.writeBoolean(true).writeLong(slice.firstRow()).writeInt(slice.columnCount());
    }
    return writer.writeBoolean(false).writeIds(((ResultPart.Table) part).ids());
  }

  /** Returns the parts in the order of encoding. Their values are views of {@code block}. */
  public static List<ResultPart> decode(MemorySegment block) {
    ByteBuffer buffer = block.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    new ColumnReader(buffer).checkVersion("result block", VERSION);
    buffer.position(Integer.BYTES);
    List<ResultPart> parts = new ArrayList<>();
    while (buffer.hasRemaining()) {
      String name = US_ASCII.decode(readSection(buffer)).toString();
      ByteBuffer description = readSection(buffer);
      if (!description.hasRemaining()) {
        parts.add(addColumn((ResultPart.Table) parts.removeLast(), name, readSection(buffer)));
        continue;
      }
      ColumnReader reader = new ColumnReader(description);
      ResultValues values =
          new ResultValues(
              TYPES.get(reader.readInt()), MemorySegment.ofBuffer(readSection(buffer)));
      parts.add(
          reader.readBoolean()
              ? new ResultPart.ArraySlice(name, reader.readLong(), reader.readInt(), values)
              : new ResultPart.Table(name, reader.readIds(), values));
    }
    return parts;
  }

  private static ResultPart addColumn(ResultPart.Table table, String name, ByteBuffer content) {
    float[] values =
        new ResultValues(ElementType.FLOAT32, MemorySegment.ofBuffer(content)).toFloatArray();
    return new ResultPart.Table(
        table.name(), table.ids(), table.values(), new ResultPart.FloatColumn(name, values));
  }

  private static ByteBuffer readSection(ByteBuffer buffer) {
    int length = buffer.getInt();
    ByteBuffer section = buffer.slice(buffer.position(), length);
    buffer.position(buffer.position() + length);
    return section;
  }
}
