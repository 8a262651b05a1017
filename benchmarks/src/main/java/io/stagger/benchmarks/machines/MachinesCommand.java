package io.stagger.benchmarks.machines;

import io.stagger.benchmarks.profile.MachineRecorder;
import io.stagger.benchmarks.profile.RecordingFiles;
import io.stagger.cli.console.ExitCodes;
import io.stagger.cli.launcher.ShutdownHook;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code benchmark machines}. */
@Command(
    name = "machines",
    sortOptions = false,
    description = {
      "Run and verify nightlies on separate machines, with one worker on each.",
      "Start it once on every machine, with the same options except --index.",
      "The same command joins a running plan from an empty machine that replaces a lost one."
    },
    footer = {
      "%nExample:",
      "  bin/benchmark machines --index 2 --hosts a,b,c,d --template template --directory /data \\",
      "      --results results --baseline ../baseline --repeats 3 --nights default default barrier"
    })
public final class MachinesCommand implements Callable<Integer> {
  @Option(names = "--index", required = true, description = "This machine's index in --hosts.")
  int index;

  @Option(
      names = "--results",
      required = true,
      paramLabel = "DIR",
      description =
          "Receives node logs, and on the first machine job records, traces and recordings.")
  Path results = Path.of("");

  @Mixin Plan plan = new Plan();
  @Spec CommandSpec commandSpec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    plan.applyDefaults(commandSpec.commandLine().getParseResult());
    plan.directory = Files.createDirectories(plan.directory).toRealPath();
    if (plan.nodeDirectory != null) {
      plan.nodeDirectory = Files.createDirectories(plan.nodeDirectory).toRealPath();
    }
    var machine = new Machine(plan, index, Files.createDirectories(results));
    var clock = new PlanClock(plan.timeLimit);
    var client = new TimedClient(plan, machine, clock, results);
    var report = new PlanReport();
    var recordings = new RecordingFiles(results);
    try (var _ = new ShutdownHook(machine::deleteNodes);
        var _ = new ShutdownHook(() -> flushRecordings(recordings));
        recordings;
        StepBarrier barrier = createBarrier(machine, clock, recordings);
        var recorder = new MachineRecorder(machine, true, barrier::recordLine)) {
      Duration timeLimit = plan.timeLimit;
      if (timeLimit != null) {
        Thread.ofPlatform()
            .daemon()
            .name("time-limit")
            .start(() -> exitAfter(timeLimit.plus(plan.stepTimeout), machine, barrier, report));
      }
      var inputs = new InputShards(plan, machine);
      var verifier = new ResultVerifier(plan, inputs, barrier, client, report);
      try {
        var partVerifier = new PartVerifier(plan, machine, inputs, barrier, client);
        new PlanRunner(
                plan,
                machine,
                inputs,
                barrier,
                clock,
                client,
                verifier,
                partVerifier,
                report,
                recorder,
                recordings)
            .runPlan();
      } finally {
        if (machine.runsClient()) {
          writeReport(machine, barrier, report);
        }
      }
    } finally {
      machine.deleteNodes();
    }
    client.summarizeTraces();
    // The time limit may have passed before the first night.
    boolean hasPassed = report.hasRuns() && report.listProblems().isEmpty();
    return hasPassed || !machine.runsClient() ? ExitCodes.SUCCESS : ExitCodes.FAILED;
  }

  private StepBarrier createBarrier(Machine machine, PlanClock clock, RecordingFiles recordings)
      throws IOException, InterruptedException {
    if (machine.runsClient()) {
      return new BarrierServer(
          plan.port,
          plan.hosts,
          StepBarrier.HEARTBEAT_INTERVAL,
          plan.stepTimeout,
          clock,
          recordings);
    }
    var barrier =
        new BarrierClient(
            InetSocketAddress.createUnresolved(plan.hosts.getFirst(), plan.port),
            machine.getHost(),
            StepBarrier.HEARTBEAT_INTERVAL,
            machine::finishCatchUp);
    if (barrier.hasMissedSteps()) {
      machine.startCatchUp();
    }
    return barrier;
  }

  private static void flushRecordings(RecordingFiles recordings) {
    try {
      recordings.flushLines();
    } catch (IOException e) {
      System.err.println("Cannot write the recordings: " + e);
    }
  }

  /** Bounds the plan even if a step hangs, as when the first machine has vanished. */
  private void exitAfter(Duration delay, Machine machine, StepBarrier barrier, PlanReport report) {
    try {
      Thread.sleep(delay);
      if (machine.runsClient()) {
        writeReport(machine, barrier, report);
      }
      System.err.printf(
          "The plan is incomplete after %d s, its --time-limit plus --step-timeout%n",
          delay.toSeconds());
    } catch (IOException | InterruptedException e) {
      System.err.println("Cannot write the report: " + e);
    } finally {
      System.exit(ExitCodes.FAILED);
    }
  }

  private void writeReport(Machine machine, StepBarrier barrier, PlanReport report)
      throws IOException {
    String text =
        "%d workers, seed %d, %d s idle before each first night, %d losses and joins, lost machines %s%n%s%n"
            .formatted(
                machine.getWorkerCount(),
                plan.seed,
                plan.idleDuration.toSeconds(),
                barrier.getChangeCount(),
                plan.hosts.stream().filter(host -> !barrier.getLiveHosts().contains(host)).toList(),
                report.formatText()
                    + (plan.skipsMeans
                        ? " The means of k-means were not checked (--skip-means)."
                        : ""));
    Files.writeString(results.resolve("report.txt"), text);
    Files.writeString(results.resolve("disks.txt"), report.formatDiskUsages());
    System.out.print(text);
  }
}
