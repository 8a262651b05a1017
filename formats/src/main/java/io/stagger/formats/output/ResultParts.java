package io.stagger.formats.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.Compression;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.parquet.ParquetFooter;
import io.stagger.formats.store.StagingArea;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Recognizes the parts of a job's output among the files of a side input. */
public final class ResultParts {
  private static final String QUOTES_OPTION = "quotes";

  private ResultParts() {}

  /**
   * Returns whether the side input {@code parts} would inherit {@code --quotes} from {@code
   * mainOptions}, although a job has written it with double quotes. Blocks.
   */
  public static boolean needsResultOptions(
      FileAccess files,
      List<InputFile> parts,
      Map<String, String> options,
      Map<String, String> mainOptions) {
    if (parts.isEmpty()
        || options.containsKey(QUOTES_OPTION)
        || mainOptions.getOrDefault(QUOTES_OPTION, "double").equals("double")) {
      return false;
    }
    Set<String> tables = new HashSet<>();
    for (InputFile part : parts) {
      String table = getParent(part.name());
      String name = Compression.removeSuffix(part.name()).substring(table.length());
      if (!name.endsWith(".tsv") || !StagingArea.PART_NAME.matcher("table" + name).matches()) {
        return false;
      }
      tables.add(table);
    }
    return tables.stream().allMatch(table -> isResultTable(files, table));
  }

  /**
   * Returns the local {@code parts} without those of a job's output that are truncated or corrupt.
   * Only a warm start whose missing rows cost time may do so. Blocks.
   */
  public static List<InputFile> omitDamagedParts(FileAccess files, List<InputFile> parts) {
    return parts.stream()
        .filter(part -> !isDamaged(part) || !isResultTable(files, getParent(part.name())))
        .toList();
  }

  /** Returns false for a file that is not named like a part. */
  private static boolean isDamaged(InputFile part) {
    String name = Compression.removeSuffix(part.name()).substring(getParent(part.name()).length());
    if (FileAccess.isS3Location(part.name())
        || !StagingArea.PART_NAME.matcher("table" + name).matches()) {
      return false;
    } else if (Compression.hasSuffix(part.name())) {
      return !Compression.isIntact(Path.of(part.name()));
    }
    try (ByteSource source = part.opener().open()) {
      if (name.endsWith(".parquet")) {
        return ParquetFooter.readMetadata(source, part.size(), true).isEmpty();
      }
      ByteBuffer lastByte = ByteBuffer.allocate(1);
      source.read(Math.max(0, part.size() - 1), lastByte);
      return name.endsWith(".tsv") && part.size() > 0 && lastByte.get(0) != '\n';
    } catch (IOException e) {
      throw InputFile.createReadError(part.name(), e);
    }
  }

  /** A local table may be a link out of its output, or the target of a link from elsewhere. */
  private static boolean isResultTable(FileAccess files, String table) {
    try {
      return isOutput(files, getParent(table))
          || (!FileAccess.isS3Location(table)
              && isOutput(
                  files, getParent(OutputParts.resolveDirectory(Path.of(table)).toString())));
    } catch (IOException e) {
      throw InputFile.createReadError(table, e);
    }
  }

  private static boolean isOutput(FileAccess files, String directory) throws IOException {
    String jobFile = directory + "/" + StagedOutput.JOB_FILE;
    return (FileAccess.isS3Location(jobFile) || Files.isRegularFile(Path.of(jobFile)))
        && files.isVisible(jobFile)
        && new String(StagedOutput.readJobFile(files, directory), UTF_8)
            .contains('"' + StagedOutput.JOB_FILE_FIELD + '"');
  }

  private static String getParent(String location) {
    return location.substring(0, Math.max(0, location.lastIndexOf('/')));
  }
}
