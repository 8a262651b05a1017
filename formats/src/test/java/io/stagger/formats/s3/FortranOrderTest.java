package io.stagger.formats.s3;

import static io.stagger.formats.TestFiles.readPoints;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.stagger.api.result.ElementType;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.npy.NpyHeader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FortranOrderTest {
  @ParameterizedTest
  @CsvSource({"400, 768, 500000", "70001, 16, 100000000"})
  void downloadsAColumnMajorArrayAboutOnce(int rowCount, int dimensionCount, int splitBytes) {
    var downloadedBytes = new AtomicLong();
    InputFile rowMajor = createObject(rowCount, dimensionCount, false, new AtomicLong());
    InputFile columnMajor = createObject(rowCount, dimensionCount, true, downloadedBytes);

    List<String> rows = readPoints(columnMajor, Map.of(), splitBytes);

    assertThat(downloadedBytes.get()).isLessThan(2 * columnMajor.size());
    assertThat(rows).hasSize(rowCount).isEqualTo(readPoints(rowMajor, Map.of(), splitBytes));
  }

  @Test
  void requestsTheColumnsOfABandConcurrently() {
    ByteBuffer content = createContent(3000, 16, true);
    var startedColumns = new CountDownLatch(2);
    S3ObjectSource.RangeReader reader =
        (start, end) -> {
          // Only the first window, which has the header, may be alone.
          if (start > 0) {
            startedColumns.countDown();
            assertThatNoException()
                .isThrownBy(() -> assertThat(startedColumns.await(30, SECONDS)).isTrue());
          }
          return content.slice((int) start, (int) (end - start));
        };

    assertThat(readPoints(createFile(reader, content.limit()), Map.of(), 200_000)).hasSize(3000);
  }

  private static InputFile createFile(S3ObjectSource.RangeReader reader, int size) {
    return new InputFile("points.npy", size, 0, () -> new S3ObjectSource(reader, size));
  }

  private static ByteBuffer createContent(int rowCount, int dimensionCount, boolean isColumnMajor) {
    String header =
        new String(NpyHeader.encode(ElementType.FLOAT64, rowCount, dimensionCount), ISO_8859_1);
    ByteBuffer content =
        ByteBuffer.allocate(header.length() + rowCount * dimensionCount * Double.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put((isColumnMajor ? header.replace("False", "True ") : header).getBytes(ISO_8859_1));
    for (int index = 0; index < rowCount * dimensionCount; index++) {
      int row = isColumnMajor ? index % rowCount : index / dimensionCount;
      int column = isColumnMajor ? index / rowCount : index % dimensionCount;
      content.putDouble((row * 31 + column * 7) % 1009 / 4.0);
    }
    return content;
  }

  private static InputFile createObject(
      int rowCount, int dimensionCount, boolean isColumnMajor, AtomicLong downloadedBytes) {
    ByteBuffer content = createContent(rowCount, dimensionCount, isColumnMajor);
    S3ObjectSource.RangeReader reader =
        (start, end) -> {
          assertThat(downloadedBytes.addAndGet(end - start)).isLessThan(100L * content.limit());
          return content.slice((int) start, (int) (end - start));
        };
    return createFile(reader, content.limit());
  }
}
