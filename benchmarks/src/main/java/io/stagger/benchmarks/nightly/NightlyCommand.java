package io.stagger.benchmarks.nightly;

import io.stagger.api.StaggerException;
import io.stagger.benchmarks.preemption.Timetable;
import io.stagger.cli.console.BaseCommand;
import io.stagger.cli.console.ExitCodes;
import io.stagger.cli.console.NamedOptions;
import io.stagger.cli.launcher.TemporaryDirectory;
import io.stagger.cli.straggler.StragglerSchedule;
import io.stagger.client.model.Sync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** Times every combination of sync mode, straggler schedule and tuning in turn. */
@Command(
    name = "benchmark",
    description =
        "Run and verify the nightly in each configuration in turn, and print the times last.",
    footer = {
      "%nExamples:",
      "  taskset -c 0-15 bin/benchmark --workload peer",
      "  taskset -c 0-3 bin/benchmark --workload page-32 --scale 0.125 --stragglers rotating,preemption",
      "  bin/benchmark --workload box --sync partial,barrier --stragglers none,rotating",
      "  bin/benchmark --workload graph --edges 100m --worker-cpus 12-19 --stragglers persistent \\",
      "      --tuning default --tuning group-rounds=4 --tuning reassignment=false"
    })
public final class NightlyCommand extends BaseCommand {
  static final class ClusterOptions extends NamedOptions {
    @Option(
        names = "--worker-cpus",
        description = "One worker is pinned to each. Default: the last 24 CPUs.")
    @Nullable String cpus;

    @Option(names = "--workers", description = "Without --worker-cpus, the workers are not pinned.")
    @Nullable Integer workerCount;

    @Option(names = "--worker-threads", description = "Default: 1.")
    @Nullable Integer threadCount;

    @Option(names = "--worker-memory", description = "Default: 4g for each pinned core.")
    @Nullable String memory;

    @Option(names = "--worker-java-option", description = "Repeatable.")
    @Nullable List<String> javaOptions;
  }

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Mixin Workload workload = new Workload();
  @Mixin ClusterOptions clusterOptions = new ClusterOptions();
  @Spec CommandSpec commandSpec = CommandSpec.create();

  @Option(
      names = "--worker-option",
      paramLabel = "NAME[=VALUE]",
      mapFallbackValue = "true",
      description = "Another option of 'cluster start', without its dashes. Repeatable.")
  Map<String, String> workerOptions = new LinkedHashMap<>();

  @Option(
      names = "--time-scale",
      description = "Multiplies the times of the schedules on page-32. Default: 1.")
  double timeScale = 1;

  @Option(
      names = "--job-timeout",
      paramLabel = "DURATION",
      description = "Of a job on a cluster, with its export. Default: 30m.")
  Duration jobTimeout = Duration.ofMinutes(30);

  @Option(
      names = "--sync",
      split = ",",
      defaultValue = "partial",
      description = "partial, barrier. Default: partial.")
  List<Sync> syncModes = new ArrayList<>();

  @Option(
      names = "--stragglers",
      split = ",",
      defaultValue = "none",
      description = "${COMPLETION-CANDIDATES}. Default: none.")
  List<StragglerSchedule> schedules = new ArrayList<>();

  @Option(
      names = "--tuning",
      paramLabel = "NAME=VALUE,...",
      defaultValue = "default",
      description = "One set of engine switches, or 'default'. Repeat it to compare sets.")
  List<String> tunings = new ArrayList<>();

  @Option(
      names = "--exclude",
      paramLabel = "REGEX",
      description =
          "Omit configurations whose label matches, such as 'barrier (persistent|crash)'.")
  @Nullable Pattern excludedLabels;

  @Option(names = "--repeats", description = "Timed runs of each configuration. Default: 3.")
  int repeatCount = 3;

  @Option(
      names = "--max-slow-repeats",
      description = "Limits the runs of barrier mode under stragglers, which take longest.")
  int maxSlowRepeatCount = Integer.MAX_VALUE;

  @Option(
      names = "--warmups",
      description =
          "Untimed nightlies on each new cluster. With 0, each run gets a new cluster. Default: 1, or 0 on page-32.")
  @Nullable Integer warmupCount;

  @Option(
      names = "--traces",
      paramLabel = "DIR",
      description = "Keep the node logs, and each configuration's last trace and job.json.")
  @Nullable Path traceDirectory;

  @Override
  public Integer call() throws Exception {
    if (workload.isPage()) {
      workload.applyPageDefaults(commandSpec.commandLine().getParseResult());
      Timetable.checkTimeScale(timeScale);
    } else if (schedules.contains(StragglerSchedule.PREEMPTION) || timeScale != 1) {
      throw StaggerException.invalidInput(
          "--stragglers preemption and --time-scale need --workload page-32");
    }
    NightlyReport report = new NightlyReport();
    try (JobExecutor executor = createExecutor(report)) {
      SequencedMap<String, Path> inputs = workload.prepareInputs();
      NightChecker checker =
          workload.isPage()
              ? new PageResultChecker(workload, (ClusterExecutor) executor)
              : new ResultChecker(workload, workload.verifyMode);
      for (int repeat = 0; repeat < repeatCount; repeat++) {
        for (Configuration configuration : listConfigurations()) {
          if (configuration.sync() == Sync.BARRIER
              && configuration.schedule() != StragglerSchedule.NONE
              && repeat >= maxSlowRepeatCount) {
            continue;
          }
          try (var outputs = new TemporaryDirectory("stagger-output-")) {
            Map<String, TimedJob> jobs =
                executor.runNightly(inputs, configuration, outputs.getPath());
            checker.checkResults(inputs, outputs.getPath(), jobs);
            jobs.forEach((algorithm, job) ->
                System.err.printf(
                    "%s %s: %s; verified%n",
                    algorithm, configuration.getLabel(), job.formatDetails()));
            report.addRun(configuration, jobs, jobs.size() == inputs.size());
          }
        }
      }
    }
    String method =
        workload.isPage()
            ? "part by part"
            : "--verify " + workload.verifyMode.name().toLowerCase(Locale.ROOT);
    printResult(
        report.toJson(),
        "Every result was verified (%s).\n%s".formatted(method, report.formatText()));
    return report.hasFailures() ? ExitCodes.FAILED : ExitCodes.SUCCESS;
  }

  private JobExecutor createExecutor(NightlyReport report) throws IOException {
    Map<String, String> settings = clusterOptions.toMap();
    settings.putAll(workerOptions);
    if (workload.name == Workload.Name.PEER) {
      List<String> arguments = new ArrayList<>();
      settings.forEach((name, values) ->
          values.lines().forEach(value -> arguments.add("--" + name + "=" + value)));
      return new LocalExecutor(
          List.of(System.getProperty("stagger.home") + "/bin/stagger"), workload, arguments);
    }
    int cpuCount = Runtime.getRuntime().availableProcessors();
    IntFunction<Map<String, String>> slotSettings = _ -> Map.of();
    if (workload.isPage()) {
      PageLayout layout = PageLayout.createLayout(workload.scale, settings);
      settings.putAll(layout.settings().values());
      slotSettings = layout::getSlotSettings;
    } else if (clusterOptions.workerCount == null) {
      settings.putIfAbsent("worker-cpus", Math.max(0, cpuCount - 24) + "-" + (cpuCount - 1));
      settings.putIfAbsent(
          "worker-memory", 4 * Objects.requireNonNullElse(clusterOptions.threadCount, 1) + "g");
    }
    return new ClusterExecutor(
        workload,
        new ClusterExecutor.Options(
            settings,
            slotSettings,
            Objects.requireNonNullElse(warmupCount, workload.isPage() ? 0 : 1),
            timeScale,
            jobTimeout,
            traceDirectory == null ? null : Files.createDirectories(traceDirectory)),
        report::addFailure);
  }

  private List<Configuration> listConfigurations() {
    List<Configuration> configurations = new ArrayList<>();
    for (StragglerSchedule schedule : schedules) {
      for (Sync sync : syncModes) {
        // Beside partial mode, barrier mode is the baseline, and runs with the first set alone.
        for (String tuning :
            sync == Sync.BARRIER && syncModes.size() > 1 ? tunings.subList(0, 1) : tunings) {
          if (!tuning.matches("default|[^,=]+=[^,]+(,[^,=]+=[^,]+)*")) {
            throw StaggerException.invalidInput(
                "--tuning must be NAME=VALUE,... or default, but is " + tuning);
          }
          configurations.add(
              new Configuration(
                  sync,
                  schedule,
                  tuning.equals("default") ? List.of() : List.of(tuning.split(",", -1))));
        }
      }
    }
    configurations.removeIf(configuration ->
        excludedLabels != null && excludedLabels.matcher(configuration.getLabel()).matches());
    if (configurations.isEmpty()) {
      throw StaggerException.invalidInput(
          "--exclude " + excludedLabels + " matches every configuration");
    }
    return configurations;
  }
}
