package io.stagger.benchmarks.machines;

import io.stagger.cli.console.CountConverter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options that all machines share. They determine every step of the benchmark. */
final class Plan {
  static final String BASELINE_LABEL = "baseline";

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

  @Option(names = "--port", description = "Where the first machine listens. Default: 7399.")
  int port = 7399;

  @Option(
      names = "--jobs",
      split = ",",
      paramLabel = "ALGORITHM[:SHAPE]",
      defaultValue = "pagerank:hashed,kmeans:topics",
      converter = JobConverter.class,
      description = "The jobs of a night. Default: ${DEFAULT-VALUE}.")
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
      description = "Default: 3750k.")
  long edgesPerWorker = 3_750_000;

  @Option(
      names = "--points-per-worker",
      converter = CountConverter.class,
      description = "Default: 625k.")
  long pointsPerWorker = 625_000;

  @Option(names = "--copies", description = "Machines that hold each input file. Default: 1.")
  int copyCount = 1;

  @Option(names = "--dimensions", description = "Default: 128.")
  int dimensionCount = 128;

  @Option(names = "--k", description = "Default: 2000.")
  int clusterCount = 2000;

  @Option(names = "--max-rounds", description = "Of k-means. Default: 30.")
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

  @Option(names = "--job-timeout", paramLabel = "DURATION", description = "Default: 5m.")
  Duration jobTimeout = Duration.ofMinutes(5);

  @Option(
      names = "--time-limit",
      paramLabel = "DURATION",
      description = "No job runs later than this after the plan's start. Default: none.")
  @Nullable Duration timeLimit;

  @Option(names = "--new-references", description = "Ignore the stored digests of reference runs.")
  boolean ignoresStoredReferences;

  List<PlannedJob> listJobs(Night night) {
    return night.jobs().isEmpty() ? jobs : night.jobs();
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
