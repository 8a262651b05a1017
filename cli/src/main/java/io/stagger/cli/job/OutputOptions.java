package io.stagger.cli.job;

import io.stagger.api.StaggerException;
import io.stagger.client.JobOutput;
import io.stagger.formats.output.ExportOptions;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where and how a result is written. */
final class OutputOptions {
  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "The directory or s3:// URI for the result.")
  @Nullable String location;

  @Option(names = "--overwrite", description = "Replace an earlier result in --output.")
  boolean overwrite;

  @Option(
      names = "--output-format",
      paramLabel = "tsv|parquet",
      description = "Default: tsv for tables, and .npy for arrays.")
  @Nullable String format;

  @Option(
      names = "--output-on-workers",
      description = "Each worker writes its parts to --output on its own disk.")
  boolean onWorkers;

  /** Set by the commands whose result can have ranks. */
  @Nullable Integer topCount;

  boolean hasWriterOption() {
    return overwrite || format != null || onWorkers || topCount != null;
  }

  JobOutput getOutput() {
    if (location == null) {
      throw StaggerException.invalidInput("--output is required");
    }
    Map<String, String> options = new HashMap<>();
    if (format != null) {
      options.put(ExportOptions.FORMAT, format);
    }
    if (topCount != null) {
      options.put(ExportOptions.TOP, topCount.toString());
    }
    if (onWorkers) {
      options.put(ExportOptions.ON_WORKERS, "true");
    }
    return new JobOutput(location, options, overwrite);
  }
}
