package io.stagger.formats.arrow;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.github.luben.zstd.ZstdInputStream;
import io.stagger.formats.file.OpenSplit;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.CompressionType;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.flatbuf.Union;
import org.apache.arrow.flatbuf.UnionMode;

/** The nodes and buffers of one record batch, which its fields consume in depth-first order. */
final class ArrowBatch {
  private static final long UNCOMPRESSED = -1;

  private final OpenSplit split;
  private final ArrowMessages.Entry entry;
  private final RecordBatch batch;
  private int nodeIndex;
  private int bufferIndex;
  private int viewIndex;

  ArrowBatch(OpenSplit split, ArrowMessages.Entry entry, RecordBatch batch) {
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

  /** Returns the decompressed content of the next buffer. */
  ByteBuffer readBuffer() {
    Buffer buffer = batch.buffers(Objects.checkIndex(bufferIndex++, batch.buffersLength()));
    Objects.checkFromIndexSize(buffer.offset(), buffer.length(), entry.message().bodyLength());
    ByteBuffer stored =
        ArrowMessages.readBytes(split, entry.bodyStart() + buffer.offset(), buffer.length());
    long length =
        batch.compression() == null || !stored.hasRemaining() ? UNCOMPRESSED : stored.getLong();
    return (length == UNCOMPRESSED
            ? stored.slice()
            : decompress(stored, ArrowMessages.checkBufferLength(length)))
        .order(LITTLE_ENDIAN);
  }

  private ByteBuffer decompress(ByteBuffer stored, int length) {
    if (batch.compression().codec() == CompressionType.LZ4_FRAME) {
      return ByteBuffer.wrap(Lz4Frame.decompressFrame(stored, length));
    }
    var compressed =
        new ByteArrayInputStream(
            stored.array(), stored.arrayOffset() + stored.position(), stored.remaining());
    try (InputStream input = new ZstdInputStream(compressed)) {
      byte[] content = input.readNBytes(length);
      ArrowMessages.checkState(
          content.length == length && input.read() < 0,
          "a compressed buffer does not have its stated length");
      return ByteBuffer.wrap(content);
    } catch (IOException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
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
