package io.stagger.benchmarks.machines;

import io.stagger.benchmarks.machines.TimedClient.Outcome;
import io.stagger.benchmarks.nightly.IterationFault;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.straggler.StragglerInjector;
import io.stagger.client.model.Json;
import io.stagger.files.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The steps of a plan. Every machine passes the same barriers in the same order, whatever the jobs'
 * outcomes are.
 */
record PlanRunner(
    Plan plan,
    Machine machine,
    InputShards inputs,
    StepBarrier barrier,
    TimedClient client,
    PlanReport report) {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  void runPlan() throws IOException, InterruptedException {
    machine.deleteNodes();
    for (PlannedJob job : plan.jobs) {
      FileOperations.deleteTree(getOutput(job));
      inputs.generateShard(job);
    }
    for (int repeat = 1; repeat <= plan.repeatCount; repeat++) {
      for (Build build : plan.listBuilds()) {
        List<Integer> shards = startCluster(build);
        for (int nightIndex = 0; nightIndex < plan.nights.size(); nightIndex++) {
          runNight(build, shards, repeat, nightIndex);
        }
        for (PlannedJob job : plan.jobs) {
          loadReference(build, new Computation(job, shards));
        }
      }
    }
    barrier.awaitMachines();
  }

  /** Returns the indexes of the shards whose machines are left. */
  private List<Integer> startCluster(Build build) throws IOException, InterruptedException {
    barrier.awaitMachines();
    machine.deleteNodes();
    barrier.awaitMachines();
    machine.startNodes(build);
    List<Integer> shards =
        barrier.gatherValues(machine.getWorkerIndex(), Integer.class).stream()
            .filter(index -> index >= 0)
            .sorted()
            .toList();
    int workerCount = shards.size();
    if (machine.runsClient()) {
      machine.createClient().waitForWorkers(workerCount, START_TIMEOUT);
      System.out.printf(
          "%s: %d of %d workers are up%n", build.label(), workerCount, machine.getWorkerCount());
      Thread.sleep(plan.idleDuration);
    }
    return shards;
  }

  private void runNight(Build build, List<Integer> shards, int repeat, int nightIndex)
      throws IOException, InterruptedException {
    Night night = plan.nights.get(nightIndex);
    String prefix = "%s-r%d-n%d-".formatted(build.label(), repeat, nightIndex + 1);
    List<Outcome> outcomes = new ArrayList<>();
    List<WorkerUsage> usages = new ArrayList<>();
    var fault =
        new WorkerFault(plan, machine, build, night, prefix + plan.jobs.getLast().getLabel());
    try (var _ =
        new StragglerInjector(
            machine.getCluster(), machine.listWorkerIds(), night.schedule(), plan.seed, 1)) {
      // Loads the sampler's classes outside the timed span.
      readUsage();
      barrier.awaitMachines();
      usages.add(readUsage());
      for (PlannedJob job : plan.jobs) {
        outcomes.add(runJob(prefix + job.getLabel(), build, job, night.jobOptions()));
        barrier.awaitMachines();
        usages.add(readUsage());
      }
    }
    String label = (nightIndex == 0 ? "first " : "warm ") + night.label();
    if (!barrier.gatherValues(fault.finishFault(), Boolean.class).contains(true)
        && IterationFault.findFault(night.schedule()).isPresent()) {
      label += " (fault missed)";
    }
    for (int index = 0; index < plan.jobs.size(); index++) {
      PlannedJob job = plan.jobs.get(index);
      WorkerUsage usage = usages.get(index + 1).subtractUsage(usages.get(index));
      var run =
          new JobRun(
              build.label(),
              repeat,
              nightIndex,
              label,
              job,
              shards,
              outcomes.get(index).seconds(),
              outcomes.get(index).status(),
              inputs.getRowCount(job),
              gatherDigest(job),
              barrier.gatherValues(usage, WorkerUsage.class).stream()
                  .filter(worker -> worker.peakMib() > 0)
                  .toList());
      if (machine.runsClient()) {
        System.out.printf("  %s%s: %s%n", prefix, job.getLabel(), run.formatDetails());
        report.addRun(run);
      }
    }
    if (machine.runsClient()) {
      client.archiveJobs();
    }
  }

  /**
   * Gives the report the expected digest, which the first machine stores beside the input. If there
   * is none yet, it comes from a barrier run.
   */
  private void loadReference(Build build, Computation computation)
      throws IOException, InterruptedException {
    PlannedJob job = computation.job();
    Path file =
        Path.of(
            "%s%s-%08x.json"
                .formatted(
                    inputs.getDirectory(job),
                    String.join("", listParameters(job)),
                    computation.shards().hashCode()));
    if (plan.ignoresStoredReferences && !report.hasReference(computation)) {
      Files.deleteIfExists(file);
    }
    Optional<ResultDigest> barrierDigest = report.findBarrierDigest(computation);
    if (!job.readsGraph() && barrierDigest.isPresent() && !Files.exists(file)) {
      Files.writeString(file, Json.format(barrierDigest.get()));
    }
    Outcome outcome = Outcome.NONE;
    if (!Files.exists(file)) {
      List<String> options =
          job.readsGraph()
              ? List.of("--sync=barrier", "--tolerance=1e-8")
              : List.of("--sync=barrier");
      outcome = runJob("reference-" + job.getLabel(), build, job, options);
    }
    barrier.awaitMachines();
    ResultDigest digest = gatherDigest(job);
    if (outcome.status() != null) {
      Files.writeString(file, Json.format(digest));
    }
    if (Files.exists(file)) {
      report.setReference(computation, Json.parse(Files.readAllBytes(file), ResultDigest.class));
    }
  }

  private Outcome runJob(String name, Build build, PlannedJob job, List<String> options)
      throws IOException, InterruptedException {
    if (!machine.runsClient()) {
      return Outcome.NONE;
    }
    List<String> arguments = new ArrayList<>(List.of(job.algorithm(), "--output-on-workers"));
    arguments.addAll(List.of("--input=" + inputs.getDirectory(job), "--output=" + getOutput(job)));
    arguments.addAll(listParameters(job));
    arguments.addAll(options);
    return client.runJob(name, build, arguments);
  }

  private List<String> listParameters(PlannedJob job) {
    return job.readsGraph()
        ? List.of()
        : List.of("--k=" + plan.clusterCount, "--max-rounds=" + plan.maxRounds);
  }

  /** Digests and deletes this machine's result parts. */
  private ResultDigest gatherDigest(PlannedJob job) throws IOException {
    Path output = getOutput(job);
    ResultDigest digest =
        Files.exists(output) ? ResultDigest.readDirectory(output) : ResultDigest.EMPTY;
    FileOperations.deleteTree(output);
    return ResultDigest.mergeDigests(barrier.gatherValues(digest, ResultDigest.class));
  }

  private Path getOutput(PlannedJob job) {
    return plan.directory.resolve("output-" + job.getLabel());
  }

  private WorkerUsage readUsage() throws IOException {
    return machine
        .findWorker()
        .flatMap(Node::findProcess)
        .map(WorkerUsage::readUsage)
        .orElse(WorkerUsage.NONE);
  }
}
