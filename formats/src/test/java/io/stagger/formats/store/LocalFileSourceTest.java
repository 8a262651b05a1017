package io.stagger.formats.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.files.DirectIo;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalFileSourceTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 9", "3, 4", "6, 9"})
  void scansAndSeeksReturnTheContentWhicheverPartIsUncached(int startMib, int endMib)
      throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    byte[] content = new byte[(9 << 20) + 123];
    random.nextBytes(content);
    Path file = Files.write(directory.resolve("file"), content);
    evictRange(file, content, startMib << 20, (endMib - startMib) << 20);

    try (LocalFileSource source = new LocalFileSource(file, content.length)) {
      for (int start : new int[] {0, 5_000_001, 77}) {
        for (int position = start, length = 1; length > 0; position += length) {
          ByteBuffer target = ByteBuffer.allocate(random.nextInt(4, 700_000)).position(3);
          length = Math.min(target.remaining(), content.length - position);
          source.read(position, target);
          assertThat(target.flip().position(3))
              .isEqualTo(ByteBuffer.wrap(content, position, length));
        }
      }
    }
  }

  /** A direct write removes its range from the page cache. */
  private static void evictRange(Path file, byte[] content, int start, int length) {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.WRITE, DirectIo.loadOpenOption())) {
      MemorySegment range = Arena.ofAuto().allocate(length, DirectIo.ALIGNMENT);
      channel.write(range.asByteBuffer().put(0, content, start, length), start);
    } catch (IOException | UnsupportedOperationException e) {
      Assumptions.assumeTrue(length == 0, "the file system has no direct I/O");
    }
  }
}
