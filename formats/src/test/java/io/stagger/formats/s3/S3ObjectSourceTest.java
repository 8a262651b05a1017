package io.stagger.formats.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class S3ObjectSourceTest {
  private static final int MIB = 1 << 20;
  private static final int SIZE = 20 * MIB + 7;

  @Test
  void returnsTheContentForAnyReadsAndDeclaredRanges() throws IOException {
    Random random = new Random(1);
    ByteBuffer content = ByteBuffer.allocate(SIZE);
    random.nextBytes(content.array());
    try (var source =
        new S3ObjectSource((start, end) -> content.slice((int) start, (int) (end - start)), SIZE)) {
      int position = 0;
      for (int readCount = 0; readCount < 500; readCount++) {
        if (position == SIZE || random.nextInt(20) == 0) {
          position = random.nextInt(SIZE);
        }
        if (random.nextInt(20) == 0) {
          source.declareSequentialRange(random.nextInt(SIZE / 2), random.nextInt(2 * SIZE));
        }
        ByteBuffer target = ByteBuffer.allocate(random.nextInt(MIB));
        int expectedLength = Math.min(target.capacity(), SIZE - position);

        source.read(position, target);

        assertThat(target.flip().mismatch(content.slice(position, expectedLength))).isEqualTo(-1);
        position += expectedLength;
      }
    }
  }

  @Test
  void requestsADeclaredRangeOnceAndNothingBeyondIt() throws IOException {
    List<Integer> requestLengths = new CopyOnWriteArrayList<>();
    S3ObjectSource.RangeReader reader =
        (start, end) -> {
          requestLengths.add((int) (end - start));
          return ByteBuffer.allocate((int) (end - start));
        };
    try (var source = new S3ObjectSource(reader, SIZE)) {
      source.declareSequentialRange(MIB, 14 * MIB);
      for (int position = MIB; position < 14 * MIB; position += MIB / 16) {
        source.read(position, ByteBuffer.allocate(MIB / 16));
      }
    }

    assertThat(requestLengths).containsExactlyInAnyOrder(4 * MIB, 4 * MIB, 4 * MIB, MIB);
  }

  @Test
  void requestsEachByteOnceWhileReadsAlternateBetweenRanges() throws IOException {
    List<Integer> requestLengths = new CopyOnWriteArrayList<>();
    S3ObjectSource.RangeReader reader =
        (start, end) -> {
          requestLengths.add((int) (end - start));
          return ByteBuffer.allocate((int) (end - start));
        };
    try (var source = new S3ObjectSource(reader, SIZE)) {
      source.declareSequentialRange(0, 8 * MIB);
      source.declareSequentialRange(8 * MIB, 16 * MIB);
      for (int position = 0; position < 8 * MIB; position += MIB / 16) {
        source.read(position, ByteBuffer.allocate(MIB / 16));
        source.read(8 * MIB + position, ByteBuffer.allocate(MIB / 16));
      }
    }

    assertThat(requestLengths).containsExactly(4 * MIB, 4 * MIB, 4 * MIB, 4 * MIB);
  }

  @Test
  void throwsTheFailureOfAPrefetchWhenItsRangeIsRead() throws IOException {
    IOException failure = new IOException("the object changed");
    S3ObjectSource.RangeReader reader =
        (start, end) -> {
          if (start > 0) {
            throw failure;
          }
          return ByteBuffer.allocate((int) end);
        };
    try (var source = new S3ObjectSource(reader, SIZE)) {
      source.declareSequentialRange(0, SIZE);
      source.read(0, ByteBuffer.allocate(4 * MIB));

      assertThatThrownBy(() -> source.read(4 * MIB, ByteBuffer.allocate(1))).isSameAs(failure);
    }
  }
}
