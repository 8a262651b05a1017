package io.stagger.worker.export;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.formats.location.FileAccess;
import io.stagger.storage.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps an export out of the reserve of the data directory's file system, which a coordinator needs
 * for its log. An output on another file system may fill it. Thread-safe.
 */
final class DiskReserve {
  private final Path dataDirectory;
  private final String location;

  /** The estimated sizes of the running writes. */
  private final AtomicLong pendingBytes = new AtomicLong();

  DiskReserve(Path dataDirectory, String location) {
    this.dataDirectory = dataDirectory;
    this.location = location;
  }

  /** Runs {@code write}, unless about {@code byteCount} more bytes would enter the reserve. */
  <T> T runWrite(long byteCount, Callable<T> write) throws Exception {
    try {
      checkSpace(pendingBytes.addAndGet(byteCount));
      return write.call();
    } finally {
      pendingBytes.addAndGet(-byteCount);
    }
  }

  private void checkSpace(long byteCount) throws IOException {
    if (FileAccess.isS3Location(location)) {
      return;
    }
    // A concurrent export may rename the output itself.
    Path output = findExistingAncestor(FileAccess.resolveRealPath(location).resolveSibling(""));
    Path data = findExistingAncestor(dataDirectory);
    if (!Files.getAttribute(output, "unix:dev").equals(Files.getAttribute(data, "unix:dev"))) {
      return;
    }
    long freeBytes = FileDisk.measureFreeBytes(data);
    if (freeBytes < byteCount) {
      throw new StaggerException(
          ErrorCode.JOB_FAILED,
          "cannot write to %s: the next parts need about %d bytes, but its disk has %d beyond the reserve for the cluster's own files; free space, or export to another disk"
              .formatted(location, byteCount, Math.max(0, freeBytes)));
    }
  }

  private static Path findExistingAncestor(Path path) {
    Path parent = path.toAbsolutePath().getParent();
    return parent == null || Files.exists(path) ? path : findExistingAncestor(parent);
  }
}
