package io.stagger.generator;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * Rows that are encoded in parallel chunks and written as equal part files.
 *
 * @param headerEncoder returns the start of a file, given its row count
 */
public record PartFiles(
    String extension,
    long rowCount,
    int chunkRowCount,
    LongFunction<byte[]> headerEncoder,
    ChunkEncoder chunkEncoder) {
  /** Encodes the rows {@code [firstRow, endRow)}. Must be thread-safe. */
  public interface ChunkEncoder {
    byte[] encodeRows(long firstRow, long endRow);
  }

  /** Writes and returns the files of shard {@code shardIndex}: a contiguous range of the parts. */
  public List<Path> writeShard(Path directory, int partCount, int shardIndex, int shardCount)
      throws IOException {
    Files.createDirectories(directory);
    List<Path> files = new ArrayList<>();
    long endPart = partCount * (shardIndex + 1L) / shardCount;
    for (long part = (long) partCount * shardIndex / shardCount; part < endPart; part++) {
      writePart(directory, part, partCount);
      files.add(directory.resolve(getFileName(part)));
    }
    return files;
  }

  public String getFileName(long part) {
    return String.format(Locale.ROOT, "part-%05d.%s", part, extension);
  }

  /** Writes file number {@code part} of {@code partCount} into the existing {@code directory}. */
  public void writePart(Path directory, long part, int partCount) throws IOException {
    Path file = directory.resolve(getFileName(part));
    long firstRow = rowCount * part / partCount;
    long endRow = rowCount * (part + 1) / partCount;
    // Readers skip hidden files, so an interrupted run leaves no truncated part.
    Path temporaryFile = file.resolveSibling("." + file.getFileName());
    Iterator<byte[]> chunks =
        LongStream.iterate(firstRow, row -> row < endRow, row -> row + chunkRowCount)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    2 * Runtime.getRuntime().availableProcessors(),
                    row -> chunkEncoder.encodeRows(row, Math.min(endRow, row + chunkRowCount))))
            .iterator();
    try (OutputStream output = Files.newOutputStream(temporaryFile)) {
      output.write(headerEncoder.apply(endRow - firstRow));
      while (chunks.hasNext()) {
        output.write(chunks.next());
      }
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
