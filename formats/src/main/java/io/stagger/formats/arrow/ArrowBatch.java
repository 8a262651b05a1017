package io.stagger.formats.arrow;

import io.stagger.formats.arrow.ArrowBuffer.WindowSize;
import io.stagger.formats.file.OpenSplit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.flatbuf.Union;
import org.apache.arrow.flatbuf.UnionMode;

/** The nodes and buffers of one record batch, which its fields consume in depth-first order. */
final class ArrowBatch {
  private final OpenSplit split;
  private final ArrowMessages.Entry entry;
  private final RecordBatch batch;
  private final WindowSize windowSize;
  private final List<ArrowBuffer> buffers = new ArrayList<>();
  private int nodeIndex;
  private int bufferIndex;
  private int viewIndex;

  ArrowBatch(OpenSplit split, ArrowMessages.Entry entry, RecordBatch batch, WindowSize windowSize) {
    this.windowSize = windowSize;
    this.split = split;
    this.entry = entry;
    this.batch = batch;
  }

  FieldNode readNode() {
    return batch.nodes(Objects.checkIndex(nodeIndex++, batch.nodesLength()));
  }

  /** Returns the number of data buffers of the next field of string or binary views. */
  int readViewBufferCount() {
    return Math.toIntExact(
        batch.variadicBufferCounts(
            Objects.checkIndex(viewIndex++, batch.variadicBufferCountsLength())));
  }

  /** Returns the next buffer, for accesses in ascending order. */
  ArrowBuffer readBuffer() {
    return readBuffer(windowSize);
  }

  ArrowBuffer readBuffer(WindowSize size) {
    Buffer buffer = batch.buffers(Objects.checkIndex(bufferIndex++, batch.buffersLength()));
    Objects.checkFromIndexSize(buffer.offset(), buffer.length(), entry.message().bodyLength());
    buffers.add(
        new ArrowBuffer(
            split,
            entry.bodyStart() + buffer.offset(),
            buffer.length(),
            batch.compression(),
            size));
    return buffers.getLast();
  }

  /** Verifies the checksums of the buffers that have been read only in part. */
  void verifyBuffers() {
    buffers.forEach(ArrowBuffer::verifyRest);
  }

  /** Consumes {@code field} without reading its buffers. */
  void skipField(Field field) {
    nodeIndex++;
    if (field.dictionary() != null) {
      bufferIndex += 2;
      return;
    }
    bufferIndex +=
        switch (field.typeType()) {
          case Type.Null, Type.RunEndEncoded -> 0;
          case Type.Struct_, Type.FixedSizeList -> 1;
          case Type.Union -> ((Union) field.type(new Union())).mode() == UnionMode.Dense ? 2 : 1;
          case Type.Binary,
              Type.Utf8,
              Type.LargeBinary,
              Type.LargeUtf8,
              Type.ListView,
              Type.LargeListView ->
              3;
          case Type.BinaryView, Type.Utf8View -> 2 + readViewBufferCount();
          default -> 2;
        };
    for (int child = 0; child < field.childrenLength(); child++) {
      skipField(field.children(child));
    }
  }

  /**
   * Throws unless the fields have consumed the whole batch, as proof that their layouts are right.
   */
  void checkConsumed() {
    ArrowMessages.checkState(
        nodeIndex == batch.nodesLength() && bufferIndex == batch.buffersLength(),
        "a record batch does not match the schema");
  }
}
