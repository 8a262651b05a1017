package io.stagger.benchmarks.machines;

import io.stagger.api.StaggerException;
import io.stagger.benchmarks.page.PageWorkload;
import io.stagger.benchmarks.preemption.Timetable;
import io.stagger.cli.console.CountConverter;
import io.stagger.cli.straggler.StragglerSchedule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/** The options that all machines share. They determine every step of the benchmark. */
final class Plan {
  static final String BASELINE_LABEL = "baseline";

  private static final Duration PAGE_DRAW_INTERVAL = Duration.ofSeconds(30);

  /** The share of each machine. */
  enum Workload {
    SPREAD,
    PAGE
  }

  @Option(
      names = "--workload",
      description =
          "spread, for one-core machines, or page, for 4 cores and 16 GiB. Default: spread.")
  Workload workload = Workload.SPREAD;

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description =
          "All machines. The first runs the client. Each one without a coordinator runs a worker.")
  List<String> hosts = new ArrayList<>();

  @Option(
      names = "--template",
      required = true,
      paramLabel = "DIR",
      description = "This machine's copy of an unused directory from 'stagger cluster init'.")
  Path template = Path.of("");

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIR",
      description = "Holds inputs, outputs and nodes. An allowed root of the template.")
  Path directory = Path.of("");

  @Option(
      names = "--node-directory",
      paramLabel = "DIR",
      description = "Holds the nodes instead, such as on a second disk.")
  @Nullable Path nodeDirectory;

  @Option(
      names = "--worker-option",
      paramLabel = "NAME[=VALUE]",
      mapFallbackValue = "",
      description =
          "An option of 'cluster start', without its dashes. Repeatable. It may differ between machines.")
  Map<String, String> workerOptions = new LinkedHashMap<>();

  @Option(names = "--port", description = "Where the first machine listens. Default: 7399.")
  int port = 7399;

  @Option(
      names = "--jobs",
      split = ",",
      paramLabel = "ALGORITHM[:SHAPE]",
      defaultValue = "pagerank,kmeans",
      converter = JobConverter.class,
      description =
          "The jobs of a night. Default: pagerank:hashed,kmeans:topics, or pagerank:web,kmeans:embeddings on page.")
  List<PlannedJob> jobs = new ArrayList<>();

  @Option(
      names = "--nights",
      arity = "1..*",
      paramLabel = "NIGHT",
      defaultValue = "default",
      converter = NightConverter.class,
      description =
          "The nights of each new cluster: 'default' (partial, rotating), or a comma-separated"
              + " list of a sync mode, a schedule or 'destroy', 'warm-start', tunings, and jobs that"
              + " replace --jobs; later items may be job options. Default: one night.")
  List<Night> nights = new ArrayList<>();

  @Option(names = "--repeats", description = "New clusters for each build. Default: 1.")
  int repeatCount = 1;

  @Option(names = "--baseline", paramLabel = "DIR", description = "A build to alternate with.")
  @Nullable Path baseline;

  @Option(
      names = "--variant",
      paramLabel = "NAME=OPTIONS",
      description = "Also alternate with this build under these options of 'cluster start'.")
  Map<String, String> variants = new LinkedHashMap<>();

  @Option(
      names = "--idle",
      paramLabel = "DURATION",
      description = "The time from the last worker's registration to the first job. Default: none.")
  Duration idleDuration = Duration.ZERO;

  @Option(
      names = "--edges-per-worker",
      converter = CountConverter.class,
      description = "Default: 3750k, or 512m on page.")
  long edgesPerWorker = 3_750_000;

  @Option(
      names = "--points-per-worker",
      converter = CountConverter.class,
      description = "Default: 625k, or 400k on page.")
  long pointsPerWorker = 625_000;

  @Option(
      names = "--copies",
      description = "Machines that hold each input file. Default: 1, or 2 on page.")
  int copyCount = 1;

  @Option(names = "--dimensions", description = "Default: 128, or 768 on page.")
  int dimensionCount = 128;

  @Option(names = "--k", description = "Default: 2000, or 50000 on page.")
  int clusterCount = 2000;

  @Option(names = "--max-rounds", description = "Of k-means. Default: 30, or 20 on page.")
  int maxRounds = 30;

  @Option(names = "--seed", description = "Of the inputs and the schedules. Default: 1.")
  long seed = 1;

  @Option(
      names = "--fault-stage",
      paramLabel = "import|iterate",
      description = "The stage of a night's last job that crash and pause hit. Default: iterate.")
  String faultStage = "iterate";

  @Option(
      names = "--fault-at",
      paramLabel = "FRACTION",
      description = "The stage's progress at which crash, pause and destroy hit. Default: 0.5.")
  double faultFraction = 0.5;

  @Option(
      names = "--job-timeout",
      paramLabel = "DURATION",
      description = "Default: 5m, or 10m on page.")
  Duration jobTimeout = Duration.ofMinutes(5);

  @Option(
      names = "--time-limit",
      paramLabel = "DURATION",
      description =
          "No job runs later than this after the plan's start, and every machine exits one --step-timeout after that. Default: none, or 40m on page.")
  @Nullable Duration timeLimit;

  @Option(
      names = "--step-timeout",
      paramLabel = "DURATION",
      description =
          "A machine that ends a step this long after the median one is lost. Default: 1m, or 5m on page.")
  Duration stepTimeout = Duration.ofMinutes(1);

  @Option(
      names = "--time-scale",
      description = "Multiplies the times of the schedules. Default: 1.")
  double timeScale = 1;

  @Option(names = "--new-references", description = "Ignore the stored digests of reference runs.")
  boolean ignoresStoredReferences;

  @Option(
      names = "--skip-means",
      description =
          "On page, omit the untimed k-means that checks the means. Labels are still checked.")
  boolean skipsMeans;

  boolean isPage() {
    return workload == Workload.PAGE;
  }

  /** Gives the options that {@code arguments} lack the defaults of the workload. */
  void applyDefaults(ParseResult arguments) {
    Timetable.checkTimeScale(timeScale);
    if (isPage()) {
      edgesPerWorker = arguments.matchedOptionValue("--edges-per-worker", 512_000_000L);
      pointsPerWorker = arguments.matchedOptionValue("--points-per-worker", 400_000L);
      copyCount = arguments.matchedOptionValue("--copies", 2);
      dimensionCount = arguments.matchedOptionValue("--dimensions", PageWorkload.DIMENSION_COUNT);
      clusterCount = arguments.matchedOptionValue("--k", PageWorkload.CLUSTER_COUNT);
      maxRounds = arguments.matchedOptionValue("--max-rounds", PageWorkload.MAX_ROUNDS);
      jobTimeout = arguments.matchedOptionValue("--job-timeout", Duration.ofMinutes(10));
      timeLimit = arguments.matchedOptionValue("--time-limit", Duration.ofMinutes(40));
      stepTimeout = arguments.matchedOptionValue("--step-timeout", Duration.ofMinutes(5));
    } else if (nights.stream().anyMatch(Night::preemptsMachines)) {
      throw StaggerException.invalidInput("--nights preemption needs --workload page");
    }
  }

  Duration getDrawInterval() {
    return Timetable.scaleDuration(
        isPage() ? PAGE_DRAW_INTERVAL : StragglerSchedule.DRAW_INTERVAL, timeScale);
  }

  /** Lists the options of {@code cluster start} for the worker at an index, or -1 for none. */
  List<String> listStartOptions(int workerIndex) {
    // The rest of 16 GiB is for the checks, the kernel and the page cache.
    List<String> defaults =
        isPage() && workerIndex >= 0
            ? List.of(
                "--worker-threads=4",
                "--worker-memory=13g",
                "--failure-domain=" + PageWorkload.getPoolName(workerIndex))
            : List.of();
    return Build.mergeOptions(
        defaults,
        workerOptions.entrySet().stream()
            .map(option ->
                "--"
                    + option.getKey()
                    + (option.getValue().isEmpty() ? "" : "=" + option.getValue()))
            .toList());
  }

  List<PlannedJob> listJobs(Night night) {
    return (night.jobs().isEmpty() ? jobs : night.jobs())
        .stream()
            .map(job ->
                isPage()
                    ? job.applyDefaultShape("web", "embeddings")
                    : job.applyDefaultShape("hashed", "topics"))
            .toList();
  }

  List<PlannedJob> listJobs(List<Night> selected) {
    return selected.stream().flatMap(night -> listJobs(night).stream()).distinct().toList();
  }

  /** Lists the options that determine the result of {@code job}. */
  List<String> listParameters(PlannedJob job) {
    return job.readsGraph()
        ? List.of()
        : List.of("--k=" + clusterCount, "--max-rounds=" + maxRounds);
  }

  /** Lists the builds in the order of their runs. */
  List<Build> listBuilds() {
    Build current = Build.getCurrent();
    List<Build> builds = new ArrayList<>(List.of(current));
    variants.forEach((label, options) ->
        builds.add(new Build(label, current.home(), List.of(options.split(" +")))));
    if (baseline != null) {
      builds.add(new Build(BASELINE_LABEL, baseline, List.of()));
    }
    return builds;
  }

  static final class JobConverter implements ITypeConverter<PlannedJob> {
    @Override
    public PlannedJob convert(String text) {
      return PlannedJob.parseJob(text);
    }
  }

  static final class NightConverter implements ITypeConverter<Night> {
    @Override
    public Night convert(String text) {
      return Night.parseNight(text);
    }
  }
}
