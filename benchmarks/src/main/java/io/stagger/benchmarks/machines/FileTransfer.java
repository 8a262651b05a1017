package io.stagger.benchmarks.machines;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.TreeSet;

/** Copies a file to the first machine, in steps of the barrier. All machines call it together. */
record FileTransfer(StepBarrier barrier, String ownHost, int chunkBytes) {
  /** {@code fileBytes} is -1 on the machines that send nothing. */
  record Chunk(long fileBytes, byte[] bytes) {}

  /** Tries the live machines in turn. Returns false if none has sent all of {@code source}. */
  boolean fetchFile(Path source, Path target) throws IOException, InterruptedException {
    for (String host : new TreeSet<>(barrier.getLiveHosts())) {
      if (fetchFrom(host, source, target)) {
        return true;
      }
    }
    return false;
  }

  private boolean fetchFrom(String host, Path source, Path target)
      throws IOException, InterruptedException {
    Files.deleteIfExists(target);
    long offset = 0;
    long fileBytes;
    do {
      Chunk own =
          host.equals(ownHost) && Files.exists(source)
              ? readChunk(source, offset)
              : new Chunk(-1, new byte[0]);
      List<Chunk> chunks = barrier.gatherValues(own, Chunk.class);
      fileBytes = -1;
      for (Chunk chunk : chunks) {
        if (chunk.fileBytes() >= 0 && barrier instanceof BarrierServer) {
          fileBytes = chunk.fileBytes();
          Files.write(target, chunk.bytes(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        }
      }
      offset += chunkBytes;
    } while (barrier.broadcastDecision(offset < fileBytes));
    return barrier.broadcastDecision(fileBytes >= 0);
  }

  private Chunk readChunk(Path file, long offset) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(offset);
      return new Chunk(Files.size(file), input.readNBytes(chunkBytes));
    }
  }
}
