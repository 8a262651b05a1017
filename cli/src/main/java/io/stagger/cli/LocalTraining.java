package io.stagger.cli;

import io.stagger.cli.launcher.ClassPreloading;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Runs both jobs with {@code --local}, while this JVM records its classes and method profiles. */
final class LocalTraining {
  private LocalTraining() {}

  /** Takes a directory that holds the inputs. */
  public static void main(String[] arguments) {
    ClassPreloading.preloadCommand();
    ClassPreloading.preloadCluster();
    Path directory = Path.of(arguments[0]);
    StartupTraining.runJobs(directory, "--local");
    // The Python client passes its tables as Parquet. The warm start reads that format.
    runParquetExport(directory, "--output=" + directory.resolve("cold-ranks"));
    runParquetExport(
        directory,
        "--warm-start=" + directory.resolve("cold-ranks"),
        "--output=" + directory.resolve("warm-ranks"));
    System.exit(0);
  }

  private static void runParquetExport(Path directory, String... options) {
    Stream<String> command =
        Stream.of(
            "pagerank",
            "--local",
            "--deadline=2m",
            "--input=" + directory.resolve("small-graph"),
            "--output-format=parquet");
    StartupTraining.runCommand(Stream.concat(command, Stream.of(options)).toArray(String[]::new));
  }
}
