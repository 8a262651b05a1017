package io.stagger.worker.node;

import io.stagger.storage.disk.Disk;
import io.stagger.transport.proto.UnpublishedAttempt;
import io.stagger.worker.stage.UnpublishedAttempts;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores each attempt in a file whose name has its checksum. Thread-safe. */
final class UnpublishedAttemptStore implements UnpublishedAttempts {
  private static final Logger LOG = LoggerFactory.getLogger(UnpublishedAttemptStore.class);
  private static final String NAME_PREFIX = "unpublished-";
  private static final int MAX_ATTEMPT_COUNT = 100;

  private final Disk disk;

  /** The names sort by generation. */
  private final NavigableMap<String, UnpublishedAttempt> attemptsByFileName =
      new ConcurrentSkipListMap<>();

  UnpublishedAttemptStore(Disk disk) {
    this.disk = disk;
  }

  /** Reads the attempts among {@code fileNames}, and deletes the damaged ones. Blocks. */
  void loadAttempts(List<String> fileNames) throws IOException {
    for (String name : fileNames) {
      if (name.startsWith(NAME_PREFIX) && !tryLoadAttempt(name)) {
        disk.deleteFile(name);
      }
    }
  }

  private boolean tryLoadAttempt(String name) {
    try {
      byte[] content = new byte[(int) disk.getFileSize(name)];
      disk.readFile(name, 0, MemorySegment.ofArray(content));
      var attempt = UnpublishedAttempt.parseDelimitedFrom(new ByteArrayInputStream(content));
      if (attempt != null && formatFileName(attempt).equals(name)) {
        attemptsByFileName.put(name, attempt);
        return true;
      }
    } catch (IOException e) {
      LOG.warn("cannot read {}: {}", name, e.toString());
    }
    return false;
  }

  List<UnpublishedAttempt> listAttempts() {
    return List.copyOf(attemptsByFileName.values());
  }

  @Override
  public synchronized void addAttempt(UnpublishedAttempt attempt) {
    String name = formatFileName(attempt);
    attemptsByFileName.put(name, attempt);
    try {
      var content = new ByteArrayOutputStream();
      attempt.writeDelimitedTo(content);
      content.write(new byte[Math.floorMod(-content.size(), Disk.ALIGNMENT)]);
      disk.writeFile(name, 0, List.of(MemorySegment.ofArray(content.toByteArray())));
      disk.syncFile(name);
      disk.syncDirectory();
      if (attemptsByFileName.size() > MAX_ATTEMPT_COUNT) {
        disk.deleteFile(attemptsByFileName.pollFirstEntry().getKey());
      }
    } catch (IOException e) {
      LOG.warn("cannot store {}: {}", name, e.toString());
    }
  }

  @Override
  public synchronized void removeAttempt(UnpublishedAttempt attempt) throws IOException {
    String name = formatFileName(attempt);
    disk.deleteFile(name);
    disk.syncDirectory();
    attemptsByFileName.remove(name);
  }

  private static String formatFileName(UnpublishedAttempt attempt) {
    var checksum = new CRC32C();
    checksum.update(attempt.toByteArray());
    return "%s%019d-%08x"
        .formatted(NAME_PREFIX, attempt.getAttempt().getGeneration(), checksum.getValue());
  }
}
