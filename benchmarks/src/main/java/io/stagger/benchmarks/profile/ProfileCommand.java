package io.stagger.benchmarks.profile;

import io.stagger.api.StaggerException;
import io.stagger.benchmarks.JsonFiles;
import io.stagger.cli.console.ExitCodes;
import io.stagger.client.model.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code benchmark profile}. */
@Command(name = "profile", description = "Show where the time of each recorded job went.")
public final class ProfileCommand implements Callable<Integer> {
  private static final String TRACE_SUFFIX = ".trace.json";

  @Parameters(paramLabel = "DIR", description = "The first machine's --results, or --traces.")
  Path directory = Path.of("");

  @Option(
      names = "--job",
      paramLabel = "TEXT",
      description = "Only the jobs whose names contain it.")
  String jobFilter = "";

  @Option(names = "--markdown", description = "Print only the phases, as a compact table.")
  boolean printsMarkdown;

  @Override
  public Integer call() throws IOException {
    if (!Files.isDirectory(directory.resolve(RecordingFiles.DIRECTORY_NAME))) {
      throw StaggerException.invalidInput(
          "%s has no directory '%s'".formatted(directory, RecordingFiles.DIRECTORY_NAME));
    }
    List<Recording> recordings = Recording.readRecordings(directory);
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        String fileName = file.getFileName().toString();
        if (fileName.contains(TRACE_SUFFIX) && fileName.contains(jobFilter)) {
          String name = fileName.substring(0, fileName.indexOf(TRACE_SUFFIX));
          JobStatus status =
              JsonFiles.readJson(directory.resolve(name + ".job.json"), JobStatus.class);
          var profile = new JobProfile(status, JobTrace.readTrace(file), recordings);
          System.out.printf(
              "%s: %s%n%n", name, printsMarkdown ? profile.formatMarkdown() : profile.formatText());
        }
      }
    }
    System.out.println(CoreUse.LEGEND);
    return ExitCodes.SUCCESS;
  }
}
