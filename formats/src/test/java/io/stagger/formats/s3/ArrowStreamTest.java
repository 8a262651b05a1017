package io.stagger.formats.s3;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readResource;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.arrow.flatbuf.Message;
import org.junit.jupiter.api.Test;

class ArrowStreamTest {
  private static final int BATCH_COUNT = 40;
  private static final int BATCH_BYTES = 2 * S3ObjectSource.MIN_REQUEST_BYTES;

  @Test
  void theSplitsOfAnObjectShareOneScanOfItsHeaders() throws IOException {
    byte[] content = createStream();
    var recordEnds = new ConcurrentHashMap<Long, Long>();

    int separateCount = countRequests(content, ConcurrentHashMap::new);
    int sharedCount = countRequests(content, () -> recordEnds);

    assertThat(separateCount - sharedCount).isGreaterThan(BATCH_COUNT * BATCH_COUNT / 3);
  }

  private static int countRequests(byte[] content, Supplier<ConcurrentMap<Long, Long>> recordEnds) {
    var requestCount = new AtomicInteger();
    S3ObjectSource.RangeReader reader =
        (start, end) -> {
          requestCount.incrementAndGet();
          return ByteBuffer.wrap(content).slice((int) start, (int) (end - start));
        };
    var object =
        new InputFile(
            "edges",
            content.length,
            0,
            () -> new S3ObjectSource(reader, content.length, recordEnds.get()));

    assertThat(readEdges(object, RowShape.EDGE, Map.of(), BATCH_BYTES))
        .hasSizeGreaterThanOrEqualTo(BATCH_COUNT)
        .isEqualTo(readEdges(createFile("edges", content), RowShape.EDGE, Map.of(), 1 << 30));
    return requestCount.get();
  }

  /** Repeats the first batch of a file, with a body that is padded to {@link #BATCH_BYTES}. */
  private static byte[] createStream() throws IOException {
    ByteBuffer file =
        ByteBuffer.wrap(readResource("many-batches.feather")).order(ByteOrder.LITTLE_ENDIAN);
    int schemaBytes = 8 + file.getInt(12);
    int batchStart = 8 + schemaBytes;
    int headerBytes = 8 + file.getInt(batchStart + 4);
    Message header =
        Message.getRootAsMessage(
            file.slice(batchStart + 8, headerBytes - 8).order(ByteOrder.LITTLE_ENDIAN));
    int batchBytes = headerBytes + (int) header.bodyLength();
    ByteBuffer stream =
        ByteBuffer.allocate(schemaBytes + BATCH_COUNT * BATCH_BYTES + 8)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(file.slice(8, schemaBytes));
    int lengthOffset = batchStart + 8;
    while (file.getLong(lengthOffset) != header.bodyLength()) {
      lengthOffset += Long.BYTES;
    }
    file.putLong(lengthOffset, BATCH_BYTES - headerBytes);
    for (int index = 0; index < BATCH_COUNT; index++) {
      stream.put(schemaBytes + index * BATCH_BYTES, file, batchStart, batchBytes);
    }
    return stream.putInt(stream.capacity() - 8, -1).array();
  }
}
