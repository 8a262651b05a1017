package io.stagger.cli.job;

import io.stagger.api.StaggerException;
import io.stagger.cli.console.ClusterCommand;
import io.stagger.cli.console.ExitCodes;
import io.stagger.cli.console.TextFormat;
import io.stagger.client.JobOutput;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stagger job}. */
@Command(
    name = "job",
    description = "Inspect, await, cancel and delete jobs, and get their results.",
    footer = {"%nExample:", "  stagger job list --cluster prod"},
    subcommands = {
      JobCommands.ListJobs.class,
      JobCommands.Status.class,
      JobCommands.Wait.class,
      JobCommands.Cancel.class,
      JobCommands.Delete.class,
      JobCommands.Result.class,
      JobCommands.Trace.class
    })
public final class JobCommands {
  abstract static class JobIdCommand extends ClusterCommand {
    @Parameters(paramLabel = "ID", description = "The job's id.")
    String jobId = "";
  }

  @Command(
      name = "list",
      description = "List jobs in submission order.",
      footer = {"%nExample:", "  stagger job list --cluster prod"})
  static final class ListJobs extends ClusterCommand {
    @Override
    public Integer call() {
      List<JobStatus> jobs = createClient().listJobs();
      return printResult(
          Map.of("jobs", jobs),
          TextFormat.formatTable(
              List.of("ID", "ALGORITHM", "STATE", "SUBMITTED", "SECONDS", "ROUNDS"),
              jobs,
              job ->
                  List.of(
                      job.id(),
                      TextFormat.getJobName(job),
                      job.state(),
                      job.submitTime(),
                      job.seconds().total(),
                      job.rounds())));
    }
  }

  @Command(
      name = "status",
      description = "Show a job. The exit code is 0 whatever its state.",
      footer = {"%nExample:", "  stagger job status ID --cluster prod --json"})
  static final class Status extends JobIdCommand {
    @Override
    public Integer call() {
      printJob(createClient().getJob(jobId));
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "wait",
      description = "Wait until a job ends. The exit code is the job's.",
      footer = {"%nExample:", "  stagger job wait ID --cluster prod"})
  static final class Wait extends JobIdCommand {
    @Override
    public Integer call() {
      return printJob(new JobRunner(createClient(), getClusterPath()).waitForJob(jobId));
    }
  }

  @Command(
      name = "cancel",
      description = "Cancel a job that has not ended.",
      footer = {"%nExample:", "  stagger job cancel ID --cluster prod"})
  static final class Cancel extends JobIdCommand {
    @Override
    public Integer call() {
      JobStatus job = createClient().cancelJob(jobId);
      return printResult(job, TextFormat.describeJob(job));
    }
  }

  @Command(
      name = "delete",
      description = "Delete a job that has ended, and its stored result.",
      footer = {"%nExample:", "  stagger job delete ID --cluster prod"})
  static final class Delete extends JobIdCommand {
    @Override
    public Integer call() {
      createClient().deleteJob(jobId);
      return printResult(Map.of("id", jobId, "deleted", true), "Deleted job " + jobId);
    }
  }

  @Command(
      name = "result",
      description = "Write a job's stored result to a directory.",
      footer = {
        "%nExample:",
        "  stagger job result ID --cluster prod --round latest --output snapshot"
      })
  static final class Result extends JobIdCommand {
    enum Round {
      FINAL,
      LATEST
    }

    @Mixin OutputOptions outputOptions = new OutputOptions();

    @Option(
        names = "--round",
        paramLabel = "final|latest",
        description =
            "'latest' is the last committed global round, also of a running job. Default: final.")
    Round round = Round.FINAL;

    @Option(
        names = "--top",
        paramLabel = "N",
        description = "Also write top.tsv, with the N highest ranks.")
    void setTopCount(@Nullable Integer count) {
      outputOptions.topCount = count;
    }

    @Override
    public Integer call() {
      JobOutput output = outputOptions.getOutput();
      StaggerClient client = createClient();
      if (outputOptions.topCount != null && !"pagerank".equals(client.getJob(jobId).algorithm())) {
        throw StaggerException.invalidInput(
            "--top selects ranks, but job %s is no pagerank job".formatted(jobId));
      }
      return printJob(
          JobRunner.runUntilSignal(
              () ->
                  round == Round.LATEST
                      ? client.exportLatestRound(jobId, output)
                      : client.exportResult(jobId, output),
              () -> {}));
    }
  }

  @Command(
      name = "trace",
      description = "Write each worker's timeline as a trace that Perfetto opens.",
      footer = {"%nExample:", "  stagger job trace ID --cluster prod --output trace.json"})
  static final class Trace extends JobIdCommand {
    @Option(
        names = "--output",
        paramLabel = "FILE",
        description = "A new file. Default: standard output.")
    @Nullable Path file;

    @Override
    public Integer call() throws IOException {
      byte[] trace = createClient().getTrace(jobId);
      if (file == null) {
        System.out.writeBytes(trace);
        System.out.println();
        return ExitCodes.SUCCESS;
      }
      Files.write(file, trace, StandardOpenOption.CREATE_NEW);
      return printResult(Map.of("file", file.toString()), "Wrote " + file);
    }
  }
}
