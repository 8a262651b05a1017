package io.stagger.cli.job;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.cli.console.CommandRunner;
import io.stagger.cli.console.ExitCodes;
import io.stagger.cli.console.TextFormat;
import io.stagger.client.model.JobState;
import io.stagger.client.model.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParseResult;

/** {@code stagger run}. */
@Command(
    name = "run",
    description = {
      "Run the jobs of a TOML file.",
      "Repeating the command attaches to the jobs that are running or complete, and retries those that failed."
    },
    footer = {
      "%nExample: stagger run nightly.toml, with",
      "  cluster = \"prod\"",
      "  deadline = \"2h\"",
      "  [pagerank]",
      "  input = \"links/{date}\"",
      "  output = \"ranks/{date}\"",
      "  [kmeans]",
      "  input = \"vectors/{date}\"",
      "  output = \"clusters/{date}\"",
      "  k = 2000"
    })
public final class RunCommand extends JobHostCommand {
  private static final Map<String, Supplier<AlgorithmCommand>> COMMANDS =
      Map.of(
          "pagerank", PageRankCommand::new,
          "kmeans", KMeansCommand::new,
          "assign", AssignCommand::new,
          "wcc", TraversalCommands.Components::new,
          "sssp", TraversalCommands.ShortestPaths::new,
          "bfs", TraversalCommands.BreadthFirstSearch::new,
          "submit", SubmitCommand::new);

  record Report(JobState state, double seconds, Map<String, JobStatus> jobs) {}

  @Parameters(paramLabel = "FILE", description = "Relative paths in it start at its directory.")
  Path file = Path.of("");

  @Option(
      names = "--deadline",
      paramLabel = "DURATION",
      description = "Fail unless all jobs complete within this time.")
  @Nullable Duration deadline;

  @Option(
      names = "--date",
      paramLabel = "YYYY-MM-DD",
      description = "Replaces {date} and {previous-date} in the file. Default: today.")
  LocalDate date = LocalDate.now(ZoneId.systemDefault());

  @Option(
      names = "--run-id",
      paramLabel = "ID",
      description =
          "Runs with the same id, options and input files share their jobs. Default: the date.")
  @Nullable String runId;

  // Off by default, since a later job may read an earlier one's output, and both must fit in memory
  // to gain anything. Turn it on to overlap independent jobs; see journal/process-launch.md.
  @Option(
      names = "--concurrent",
      description = "Submit all jobs at once. No job may read another's output.")
  boolean concurrent;

  @Option(names = "--overwrite", description = "Let every job replace an earlier result.")
  boolean overwrite;

  @Override
  public Integer call() throws Exception {
    Instant startTime = Instant.now();
    // The file may state the date on which its other values depend.
    applyDefaults(readFile().runArguments());
    RunFile content = readFile();
    applyDefaults(content.runArguments());
    List<RunStep> steps = new ArrayList<>();
    Map<String, RunStep.ResultIds> resultIdsByRewrittenOutput = new ConcurrentHashMap<>();
    content
        .jobs()
        .forEach((name, arguments) ->
            steps.add(
                new RunStep(
                    name,
                    arguments,
                    parseJob(name, arguments),
                    runId,
                    date,
                    resultIdsByRewrittenOutput)));
    return runOnCluster(runners -> runSteps(steps, runners, startTime));
  }

  private RunFile readFile() throws IOException {
    return RunFile.readFile(
        file,
        date,
        spec,
        name ->
            COMMANDS.containsKey(name)
                ? CommandSpec.forAnnotatedObject(COMMANDS.get(name).get())
                : null);
  }

  int runSteps(List<RunStep> steps, Supplier<JobRunner> runners, Instant startTime)
      throws Exception {
    Instant deadlineTime = deadline == null ? null : startTime.plus(deadline);
    List<JobStatus> history = runners.get().getClient().listJobs();
    List<FutureTask<JobStatus>> tasks =
        steps.stream()
            .map(step -> new FutureTask<>(() -> step.runJob(runners.get(), history, deadlineTime)))
            .toList();
    if (concurrent) {
      // Closing waits for all jobs, so that one job's exception does not end another's export.
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        tasks.forEach(threads::execute);
      }
    }
    Map<String, JobStatus> jobs = new LinkedHashMap<>();
    int exitCode = ExitCodes.SUCCESS;
    for (int index = 0;
        index < steps.size() && (concurrent || exitCode == ExitCodes.SUCCESS);
        index++) {
      if (!concurrent) {
        printEstimate(steps.subList(index, steps.size()), history, deadlineTime);
        tasks.get(index).run();
      }
      JobStatus job = getOutcome(tasks.get(index), steps.subList(index, steps.size()), history);
      jobs.put(steps.get(index).name(), job);
      exitCode = Math.max(exitCode, reportOutcome(job));
    }
    double seconds = Duration.between(startTime, Instant.now()).toMillis() / 1e3;
    printResult(
        new Report(
            exitCode == ExitCodes.SUCCESS ? JobState.COMPLETE : JobState.FAILED, seconds, jobs),
        jobs.values().stream().map(TextFormat::describeJob).collect(Collectors.joining("\n")));
    return exitCode;
  }

  /**
   * A lost contact must not state that nothing was accepted while a remaining step may have a job.
   */
  private JobStatus getOutcome(
      FutureTask<JobStatus> task, List<RunStep> remainingSteps, List<JobStatus> history)
      throws ExecutionException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException e) {
      Optional<JobStatus> unfinishedJob =
          remainingSteps.stream()
              .flatMap(step -> step.findUnfinishedJob(history).stream())
              .findFirst();
      if ((unfinishedJob.isPresent() || (concurrent && remainingSteps.size() > 1))
          && e.getCause() instanceof StaggerException cause
          && (cause.getCode() == ErrorCode.UNAVAILABLE
              || cause.getCode() == ErrorCode.UNAUTHENTICATED)) {
        throw new ExecutionException(
            new StaggerException(
                ErrorCode.OUTCOME_UNKNOWN,
                "the outcome of %s is unknown: %s. Repeat the command"
                    .formatted(
                        unfinishedJob
                            .map(job ->
                                "job %s with the idempotency key %s"
                                    .formatted(job.id(), job.idempotencyKey()))
                            .orElse("the concurrent jobs"),
                        cause.getMessage()),
                e));
      }
      throw e;
    }
  }

  private static void printEstimate(
      List<RunStep> steps, List<JobStatus> history, @Nullable Instant deadlineTime) {
    List<Duration> durations =
        steps.stream().flatMap(step -> step.findLastDuration(history).stream()).toList();
    if (durations.size() == steps.size()) {
      Instant finishTime =
          Instant.now().plus(durations.stream().reduce(Duration.ZERO, Duration::plus));
      System.err.printf(
          "Estimated finish of the run, from earlier runs: %s%s%n",
          TextFormat.formatTime(finishTime),
          deadlineTime != null && finishTime.isAfter(deadlineTime) ? ", after the deadline" : "");
    }
  }

  /** Takes the options that the command line omits from the file's top-level keys. */
  private void applyDefaults(List<String> arguments) {
    ParseResult given = spec.commandLine().getParseResult();
    Set<String> overridden = new HashSet<>();
    given.matchedOptions().forEach(option -> overridden.add(option.longestName()));
    if (overridden.contains("--cluster")) {
      overridden.addAll(List.of("--local", "--workers", "--worker-java-option"));
    } else if (given.matchedOptionValue("--local", false)) {
      overridden.add("--cluster");
    }
    parseArguments(
            new RunCommand(),
            "top level",
            Stream.concat(arguments.stream(), Stream.of("FILE")).toList())
        .matchedOptions()
        .stream()
        .filter(option -> !overridden.contains(option.longestName()))
        .forEach(option -> spec.findOption(option.longestName()).setValue(option.getValue()));
  }

  private AlgorithmCommand parseJob(String name, List<String> arguments) {
    Supplier<AlgorithmCommand> factory = COMMANDS.get(arguments.getFirst());
    if (factory == null) {
      throw StaggerException.invalidInput(
          "%s, [%s]: 'command' must be one of %s"
              .formatted(file, name, new TreeSet<>(COMMANDS.keySet())));
    }
    for (String argument : arguments) {
      if (argument.matches("--(cluster|local|detach|deadline|idempotency-key|json|worker.*?)=.*")) {
        throw StaggerException.invalidInput(
            "%s, [%s]: %s does not apply to one job of a run"
                .formatted(file, name, argument.substring(2)));
      }
    }
    AlgorithmCommand command = factory.get();
    ParseResult parsed =
        parseArguments(command, "[" + name + "]", arguments.subList(1, arguments.size()));
    if (command.outputOptions.location == null) {
      throw StaggerException.invalidInput("%s, [%s]: 'output' is required".formatted(file, name));
    }
    // The command line overrides the job's key, which overrides the top-level one.
    if (!parsed.hasMatchedOption("--overwrite")
        || spec.commandLine().getParseResult().hasMatchedOption("--overwrite")) {
      command.outputOptions.overwrite |= overwrite;
    }
    return command;
  }

  private ParseResult parseArguments(Object command, String section, List<String> arguments) {
    try {
      return CommandRunner.checkUniqueNames(
          CommandRunner.configureParser(new CommandLine(command))
              .parseArgs(arguments.toArray(String[]::new)));
    } catch (CommandLine.ParameterException e) {
      throw StaggerException.invalidInput("%s, %s: %s".formatted(file, section, e.getMessage()));
    }
  }
}
