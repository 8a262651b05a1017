package io.stagger.benchmarks.machines;

import io.stagger.benchmarks.machines.TimedClient.Outcome;
import io.stagger.benchmarks.preemption.ScheduleExecutor;
import io.stagger.benchmarks.profile.MachineRecorder;
import io.stagger.benchmarks.profile.RecordingFiles;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.straggler.StragglerSchedule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * The steps of a plan. Every machine passes the same barriers in the same order, and learns at each
 * which machines are left.
 */
record PlanRunner(
    Plan plan,
    Machine machine,
    InputShards inputs,
    StepBarrier barrier,
    PlanClock clock,
    TimedClient client,
    ResultVerifier verifier,
    PartVerifier partVerifier,
    PlanReport report,
    MachineRecorder recorder,
    RecordingFiles recordings) {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(15);

  /** The lists have one element for each job of a night. */
  private record Measurements(
      List<Outcome> outcomes, List<NodeUsage> usages, boolean missedFault) {}

  void runPlan() throws IOException, InterruptedException {
    machine.deleteNodes();
    updateInputs(Set.copyOf(plan.hosts));
    for (int repeat = 1; repeat <= plan.repeatCount; repeat++) {
      for (Build build : plan.listBuilds()) {
        if (barrier.broadcastDecision(hasTimeLeft())) {
          startCluster(build);
          runNights(build, repeat);
        }
      }
    }
    barrier.awaitMachines();
  }

  private void startCluster(Build build) throws IOException, InterruptedException {
    machine.deleteNodes();
    barrier.awaitMachines();
    clock.logEvent(build.label() + ": starting the cluster");
    machine.startNodes(build);
    updateInputs(barrier.getLiveHosts());
    barrier.awaitMachines();
    int workerCount = getLiveWorkers().cardinality();
    if (machine.runsClient() && client.waitForWorkers(workerCount, START_TIMEOUT)) {
      clock.logEvent("%d of %d workers are up".formatted(workerCount, machine.getWorkerCount()));
      Thread.sleep(plan.idleDuration);
    }
  }

  /**
   * References follow the first barrier night, whose k-means is one, or else the last night. A
   * night that has failed while a machine was lost runs once more after the others.
   */
  private void runNights(Build build, int repeat) throws IOException, InterruptedException {
    List<Night> nights = new ArrayList<>(plan.nights);
    for (int index = 0;
        index < nights.size() && barrier.broadcastDecision(hasTimeLeft());
        index++) {
      repairCluster(build);
      int initialChangeCount = barrier.getChangeCount();
      boolean isComplete = runNight(build, repeat, index, nights.get(index));
      if (barrier.broadcastDecision(!isComplete)
          && initialChangeCount != barrier.getChangeCount()
          && index < plan.nights.size()) {
        nights.add(nights.get(index));
      }
      List<Night> ended = nights.subList(0, index + 1);
      if (!plan.isPage()
          && (ended.size() == nights.size() || ended.stream().anyMatch(Night::usesBarrier))) {
        repairCluster(build);
        for (PlannedJob job : plan.listJobs(ended)) {
          verifier.loadReference(JobRun.formatName("reference", repeat, index, job), build, job);
        }
      }
      if (machine.runsClient()
          && (plan.isPage() || plan.listJobs(ended).stream().allMatch(report::hasReference))) {
        clock.logEvent(report.formatVerification());
      }
    }
  }

  /** Replaces the input files of lost machines, and restarts the workers that have exited. */
  private void repairCluster(Build build) throws IOException, InterruptedException {
    int changeCount;
    do {
      changeCount = barrier.getChangeCount();
      updateInputs(barrier.getLiveHosts());
      restartWorkers(build);
    } while (changeCount != barrier.getChangeCount());
  }

  private void restartWorkers(Build build) throws IOException, InterruptedException {
    String restartedHost = "";
    if (machine.getWorkerIndex() >= 0
        && machine.findWorker().flatMap(Node::findProcess).isEmpty()) {
      machine.startNodes(build);
      restartedHost = machine.getHost();
    }
    List<String> restarted =
        barrier.gatherValues(restartedHost, String.class).stream()
            .filter(host -> !host.isEmpty())
            .toList();
    if (!restarted.isEmpty() && machine.runsClient()) {
      clock.logEvent("Restarted the exited workers of " + restarted);
    }
    client.waitForWorkers(getLiveWorkers().cardinality(), RESTART_TIMEOUT);
  }

  /** Returns, on the first machine, whether all jobs have completed. */
  private boolean runNight(Build build, int repeat, int nightIndex, Night night)
      throws IOException, InterruptedException {
    List<PlannedJob> jobs = plan.listJobs(night);
    List<String> names =
        jobs.stream()
            .map(job -> JobRun.formatName(build.label(), repeat, nightIndex, job))
            .toList();
    int initialChangeCount = barrier.getChangeCount();
    Measurements measurements = timeJobs(build, repeat, night, names);
    String label =
        (nightIndex == 0 ? "first " : "warm ")
            + night.label()
            + (measurements.missedFault() ? " (fault missed)" : "");
    // The other machines check the first result meanwhile.
    client.saveTraces();
    recordings.flushLines();
    if (night.preemptsMachines()) {
      // The checks need no input, and regenerating it would idle all other machines.
      restartWorkers(build);
    }
    for (int index = 0; index < jobs.size(); index++) {
      PlannedJob job = jobs.get(index);
      Outcome outcome = measurements.outcomes().get(index);
      ResultDigest digest = null;
      String problem = null;
      if (plan.isPage()) {
        boolean mayHaveLostParts =
            night.preemptsMachines() || initialChangeCount != barrier.getChangeCount();
        problem =
            partVerifier.findProblem(
                names.get(index),
                build,
                job,
                night.jobOptions(),
                outcome.status(),
                mayHaveLostParts,
                () -> repairCluster(build));
      } else {
        digest =
            verifier.gatherDigest(names.get(index), build, outcome.status(), initialChangeCount);
      }
      var run =
          new JobRun(
              build.label(),
              repeat,
              nightIndex,
              label,
              job,
              outcome.seconds(),
              outcome.status(),
              inputs.getRowCount(job),
              digest,
              outcome.status() == null ? outcome.problem() : problem,
              barrier.gatherValues(measurements.usages().get(index), NodeUsage.class).stream()
                  .filter(node -> node.peakMib() > 0)
                  .toList());
      if (machine.runsClient()) {
        System.out.printf("  %s: %s%n", run.getName(), run.formatDetails());
        clock.logEvent(run.getName() + " was checked");
        report.addRun(run);
      }
    }
    client.deleteJobs();
    if (plan.timeLimit == null) {
      client.summarizeTraces();
    }
    return measurements.outcomes().stream().allMatch(outcome -> outcome.status() != null);
  }

  /** Runs the night's jobs, whose idempotency keys are {@code names}, under its schedule. */
  private Measurements timeJobs(Build build, int repeat, Night night, List<String> names)
      throws IOException, InterruptedException {
    List<PlannedJob> jobs = plan.listJobs(night);
    List<Path> directories = new ArrayList<>();
    for (PlannedJob job : jobs) {
      inputs.cacheFiles(job, getLiveWorkers());
      directories.add(inputs.getDirectory(job));
    }
    List<Outcome> outcomes = new ArrayList<>();
    List<NodeUsage> usages = new ArrayList<>();
    var fault = new WorkerFault(plan, machine, build, night, names, getLiveWorkers());
    ScheduleExecutor schedule =
        new MachineProvider(plan, machine, inputs, build)
            .createExecutor(
                fault.destroysThisMachine() ? StragglerSchedule.NONE : night.schedule(),
                getLiveWorkers(),
                repeat,
                jobs.size());
    DiskMonitor.Usage diskUsage;
    try (schedule;
        var disk = new DiskMonitor(machine, directories)) {
      // Loads the sampler's classes outside the timed span.
      machine.readUsage();
      barrier.awaitMachines();
      machine.setSchedule(schedule);
      recorder.setTimed(true);
      schedule.startTimetable();
      NodeUsage earlier = machine.readUsage();
      for (int index = 0; index < jobs.size(); index++) {
        outcomes.add(
            client.runJob(
                names.get(index),
                build,
                jobs.get(index),
                directories.get(index),
                night.jobOptions()));
        barrier.awaitMachines();
        NodeUsage later = machine.readUsage();
        usages.add(later.subtractUsage(earlier));
        earlier = later;
      }
      recorder.setTimed(false);
      machine.setSchedule(null);
      diskUsage = disk.updatePeaks();
    }
    schedule.finishPreemptions();
    int lossCount =
        barrier
            .gatherValues(schedule.getLossCount() + (fault.finishFault() ? 1 : 0), Integer.class)
            .stream()
            .mapToInt(count -> count)
            .sum();
    if (fault.destroysThisMachine()) {
      throw new IOException(
          "this machine leaves the plan, because the night '%s' has destroyed it"
              .formatted(night.label()));
    }
    barrier.gatherValues(diskUsage, DiskMonitor.Usage.class).forEach(report::addDiskUsage);
    if (night.preemptsMachines() && machine.runsClient()) {
      clock.logEvent("%d machines were preempted".formatted(lossCount));
    }
    return new Measurements(
        outcomes, usages, lossCount == 0 && (fault.isPlanned() || night.preemptsMachines()));
  }

  private void updateInputs(Set<String> liveHosts) throws IOException {
    for (PlannedJob job : plan.listJobs(plan.nights)) {
      inputs.updateFiles(job, machine.selectWorkers(liveHosts));
    }
  }

  private boolean hasTimeLeft() {
    return clock.limitTimeout(plan.jobTimeout).isPositive();
  }

  private BitSet getLiveWorkers() {
    return machine.selectWorkers(barrier.getLiveHosts());
  }
}
