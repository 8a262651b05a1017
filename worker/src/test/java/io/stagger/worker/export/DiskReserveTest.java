package io.stagger.worker.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.storage.disk.FileDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskReserveTest {
  @TempDir Path directory;

  @Test
  void countsTheRunningWritesAgainstTheFreeSpace() throws Exception {
    var reserve = new DiskReserve(directory.resolve("spill"), directory + "/new/out");
    long byteCount = FileDisk.measureFreeBytes(directory) / 3 * 2;

    assertThatThrownBy(
            () -> reserve.runWrite(byteCount, () -> reserve.runWrite(byteCount, () -> 1)))
        .hasMessageContaining("beyond the reserve");
    assertThat(reserve.runWrite(byteCount, () -> 1)).isOne();
  }

  @Test
  void followsALinkThatIsTheOutputItself() throws Exception {
    Path link = Files.createSymbolicLink(directory.resolve("out"), Path.of("/proc/sys"));

    assertThat(new DiskReserve(directory, link.toString()).runWrite(Long.MAX_VALUE, () -> 1))
        .isOne();
  }

  @Test
  void doesNotLimitAnOutputOnAnotherFileSystem() throws Exception {
    var reserve = new DiskReserve(Path.of("/proc"), directory + "/out");

    assertThat(reserve.runWrite(Long.MAX_VALUE, () -> 1)).isOne();
  }
}
