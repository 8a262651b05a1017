package io.stagger.benchmarks.machines;

import io.stagger.benchmarks.machines.TimedClient.Outcome;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.straggler.StragglerInjector;
import io.stagger.cli.straggler.StragglerSchedule;
import java.io.IOException;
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
    PlanReport report) {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(15);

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
      Set<String> initialHosts = barrier.getLiveHosts();
      boolean isComplete = runNight(build, repeat, index, nights.get(index));
      if (barrier.broadcastDecision(!isComplete)
          && !initialHosts.equals(barrier.getLiveHosts())
          && index < plan.nights.size()) {
        nights.add(nights.get(index));
      }
      List<Night> ended = nights.subList(0, index + 1);
      if (ended.size() == nights.size() || ended.stream().anyMatch(Night::usesBarrier)) {
        repairCluster(build);
        for (PlannedJob job : plan.listJobs(ended)) {
          verifier.loadReference(JobRun.formatName("reference", repeat, index, job), build, job);
        }
        if (machine.runsClient()) {
          clock.logEvent(report.formatVerification());
        }
      }
    }
  }

  /** Replaces the input files of lost machines, and restarts the workers that have exited. */
  private void repairCluster(Build build) throws IOException, InterruptedException {
    Set<String> hosts;
    do {
      hosts = barrier.getLiveHosts();
      updateInputs(hosts);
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
      if (!restarted.isEmpty()) {
        clock.logEvent("Restarted the exited workers of " + restarted);
        client.waitForWorkers(getLiveWorkers().cardinality(), RESTART_TIMEOUT);
      }
    } while (!hosts.equals(barrier.getLiveHosts()));
  }

  /** Returns, on the first machine, whether all jobs have completed. */
  private boolean runNight(Build build, int repeat, int nightIndex, Night night)
      throws IOException, InterruptedException {
    List<PlannedJob> jobs = plan.listJobs(night);
    List<String> names =
        jobs.stream()
            .map(job -> JobRun.formatName(build.label(), repeat, nightIndex, job))
            .toList();
    Set<String> initialHosts = barrier.getLiveHosts();
    for (PlannedJob job : jobs) {
      inputs.cacheFiles(job, getLiveWorkers());
    }
    List<Outcome> outcomes = new ArrayList<>();
    List<NodeUsage> usages = new ArrayList<>();
    var fault = new WorkerFault(plan, machine, build, night, names, getLiveWorkers());
    try (var _ =
        new StragglerInjector(
            machine.getCluster(),
            machine.listWorkerIds(getLiveWorkers()),
            fault.destroysThisMachine() ? StragglerSchedule.NONE : night.schedule(),
            plan.seed,
            1)) {
      // Loads the sampler's classes outside the timed span.
      machine.readUsage();
      barrier.awaitMachines();
      usages.add(machine.readUsage());
      for (PlannedJob job : jobs) {
        String name = names.get(outcomes.size());
        outcomes.add(client.runJob(name, build, job, inputs.getDirectory(job), night.jobOptions()));
        barrier.awaitMachines();
        usages.add(machine.readUsage());
      }
    }
    String label = (nightIndex == 0 ? "first " : "warm ") + night.label();
    if (!barrier.gatherValues(fault.finishFault(), Boolean.class).contains(true)
        && fault.isPlanned()) {
      label += " (fault missed)";
    }
    if (fault.destroysThisMachine()) {
      throw new IOException(
          "this machine leaves the plan, because night %d has destroyed it"
              .formatted(nightIndex + 1));
    }
    // The other machines digest the first result meanwhile.
    client.saveTraces();
    for (int index = 0; index < jobs.size(); index++) {
      Outcome outcome = outcomes.get(index);
      NodeUsage usage = usages.get(index + 1).subtractUsage(usages.get(index));
      var run =
          new JobRun(
              build.label(),
              repeat,
              nightIndex,
              label,
              jobs.get(index),
              outcome.seconds(),
              outcome.status(),
              inputs.getRowCount(jobs.get(index)),
              verifier.gatherDigest(names.get(index), build, outcome.status(), initialHosts),
              barrier.gatherValues(usage, NodeUsage.class).stream()
                  .filter(node -> node.peakMib() > 0)
                  .toList());
      if (machine.runsClient()) {
        System.out.printf("  %s: %s%n", run.getName(), run.formatDetails());
        report.addRun(run);
      }
    }
    client.deleteJobs();
    if (plan.timeLimit == null) {
      client.summarizeTraces();
    }
    return outcomes.stream().allMatch(outcome -> outcome.status() != null);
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
