package io.stagger.formats.output;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.Compression;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.file.SourceInputStream;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.parquet.ParquetFooter;
import io.stagger.formats.point.PointReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * A table of an output without a list of parts, as its {@code job.json} describes it. The parts of
 * one export are disjoint, so they are complete if they have {@code rowCount} rows. Blocks.
 *
 * @param directory the table's real path, which need not exist on this machine
 * @param isOutput whether {@code directory} is instead the output whose only table this is
 * @param rowCount 0 if {@code job.json} does not state it
 * @param jobChecksum the CRC-32C of {@code job.json}, which is equal on the machines of an export
 */
public record DeclaredTable(Path directory, boolean isOutput, long rowCount, int jobChecksum) {
  private static final Pattern PART_NAME = Pattern.compile("part-\\d+\\.(tsv|parquet|npy)");
  private static final int BUFFER_BYTES = 64 * 1024;

  /** Returns the table that the local {@code location} selects, which may end in a glob. */
  public static Optional<DeclaredTable> findTable(FileAccess files, String location)
      throws IOException {
    Optional<Path> output =
        OutputGenerations.findEnclosingDirectory(location, StagedOutput.JOB_FILE);
    if (output.isEmpty()
        || !files.isVisible(output.get().toString())
        || Files.exists(output.get().resolve(OutputParts.FILE_NAME))) {
      return Optional.empty();
    }
    Path name = output.get().relativize(FileAccess.resolveRealPath(location)).getName(0);
    byte[] jobJson = StagedOutput.readJobFile(files, output.get().toString());
    CRC32C checksum = new CRC32C();
    checksum.update(jobJson);
    return Optional.of(
        new DeclaredTable(
            output.get().resolve(name),
            name.toString().isEmpty(),
            parseRowCount(jobJson, name.toString()),
            (int) checksum.getValue()));
  }

  private static long parseRowCount(byte[] jobJson, String tableName) throws IOException {
    JsonNode job;
    try {
      job = new ObjectMapper().readTree(jobJson);
    } catch (JacksonException e) {
      return 0;
    }
    // A graph job has one table, with a row for each vertex.
    if (job.has("vertexCount")) {
      return job.path("vertexCount").asLong();
    }
    return switch (job.path("algorithm").asText() + "/" + tableName) {
      case "kmeans/centroids", "kmeans/initial-centroids", "kmeans/cluster-sizes" ->
          job.path("parameters").path("k").asLong();
      case "kmeans/assignments", "kmeans/distances", "assign/assignments", "assign/distances" ->
          job.path("pointCount").asLong();
      default -> 0;
    };
  }

  /** Returns the number of rows in {@code file}, unless it is not a part of this table. */
  public OptionalLong countRows(InputFile file) throws IOException {
    Path path = Path.of(Compression.removeSuffix(file.name()));
    Matcher name = PART_NAME.matcher(String.valueOf(path.getFileName()));
    if (rowCount == 0 || !name.matches()) {
      return OptionalLong.empty();
    }
    Path table = path.resolveSibling("").toRealPath();
    if (!directory.equals(isOutput ? table.getParent() : table)) {
      return OptionalLong.empty();
    }
    if (name.group(1).equals("npy")) {
      try (PointReader reader = PointReader.open(FileSplit.of(file), ReadOptions.DEFAULT)) {
        return OptionalLong.of(reader.getRowCount());
      }
    }
    try (OpenSplit content = OpenSplit.openReader(FileSplit.of(file), split -> split)) {
      return name.group(1).equals("tsv")
          ? OptionalLong.of(countTextRows(new SourceInputStream(content)))
          : ParquetFooter.readMetadata(content, file.size(), /* skipsRowGroups= */ true)
              .map(metadata -> OptionalLong.of(metadata.getNum_rows()))
              .orElse(OptionalLong.empty());
    }
  }

  /** Counts the terminated rows of a {@link TsvWriter}, whose quoted ids may span lines. */
  private static long countTextRows(InputStream text) throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    long count = 0;
    boolean isRowStart = true;
    boolean hasQuotedId = false;
    boolean isInQuotes = false;
    for (int length = text.read(buffer); length > 0; length = text.read(buffer)) {
      for (int index = 0; index < length; index++) {
        boolean isQuote = buffer[index] == '"';
        hasQuotedId = isRowStart ? isQuote : hasQuotedId;
        isInQuotes ^= hasQuotedId && isQuote;
        isRowStart = buffer[index] == '\n' && !isInQuotes;
        count += isRowStart ? 1 : 0;
      }
    }
    return count;
  }
}
