package io.stagger.cli.console;

import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.JobState;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import java.io.PrintStream;
import java.util.concurrent.Callable;
import picocli.CommandLine.Option;

/** A command that prints one result on standard output, as text or as one JSON document. */
public abstract class BaseCommand implements Callable<Integer> {
  @Option(names = "--json", order = 1000, description = "Print one JSON document, for errors too.")
  boolean json;

  protected final PrintStream standardOutput = System.out;

  /** Prints the result, and returns the exit code for success. */
  protected final int printResult(Object document, String text) {
    standardOutput.println(json ? Json.formatIndented(document) : TextFormat.escapeControls(text));
    return ExitCodes.SUCCESS;
  }

  /** Prints a job, and returns the exit code that its state implies. */
  protected final int printJob(JobStatus job) {
    printResult(job, TextFormat.describeJob(job));
    return reportOutcome(job);
  }

  /** Prints the error of a failed job on standard error, and returns the job's exit code. */
  protected static int reportOutcome(JobStatus job) {
    ErrorDetail error = job.error();
    if (error != null) {
      System.err.println("stagger: " + TextFormat.escapeControls(error.message()));
      if (error.stackTrace() != null) {
        System.err.println(TextFormat.escapeControls(error.stackTrace()));
      }
      return ExitCodes.getExitCode(error.code());
    }
    return job.state() == JobState.CANCELLED ? ExitCodes.FAILED : ExitCodes.SUCCESS;
  }
}
