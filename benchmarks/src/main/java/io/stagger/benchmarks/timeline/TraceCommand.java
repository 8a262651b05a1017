package io.stagger.benchmarks.timeline;

import io.stagger.cli.console.ExitCodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code benchmark trace}. */
@Command(name = "trace", description = "Summarize a job's trace by task kind.")
public final class TraceCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The output of 'stagger job trace', or its .gz.")
  Path file = Path.of("");

  @Override
  public Integer call() throws IOException {
    System.out.println(TraceSummary.readTrace(file).formatText());
    return ExitCodes.SUCCESS;
  }
}
