package io.stagger.benchmarks.machines;

import io.stagger.cli.console.ExitCodes;
import io.stagger.cli.launcher.ShutdownHook;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code benchmark machines}. */
@Command(
    name = "machines",
    sortOptions = false,
    description = {
      "Run and verify nightlies on separate machines, with one worker on each.",
      "Start it once on every machine, with the same options except --index."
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
      description = "Receives node logs, and on the first machine job records and traces.")
  Path results = Path.of("");

  @Mixin Plan plan = new Plan();

  @Override
  public Integer call() throws IOException, InterruptedException {
    plan.directory = Files.createDirectories(plan.directory).toRealPath();
    var machine = new Machine(plan, index, Files.createDirectories(results));
    var clock = new PlanClock(plan.timeLimit);
    var client = new TimedClient(plan, machine, clock, results);
    var report = new PlanReport();
    var address = InetSocketAddress.createUnresolved(plan.hosts.getFirst(), plan.port);
    try (var _ = new ShutdownHook(machine::deleteNodes);
        StepBarrier barrier =
            machine.runsClient()
                ? new BarrierServer(plan.port, plan.hosts, StepBarrier.HEARTBEAT_INTERVAL, clock)
                : new BarrierClient(address, machine.getHost(), StepBarrier.HEARTBEAT_INTERVAL)) {
      var inputs = new InputShards(plan, machine);
      var verifier = new ResultVerifier(plan, inputs, barrier, client, report);
      try {
        new PlanRunner(plan, machine, inputs, barrier, clock, client, verifier, report).runPlan();
      } finally {
        if (machine.runsClient()) {
          writeReport(machine, barrier.getLiveHosts(), report);
        }
      }
    } finally {
      machine.deleteNodes();
    }
    client.summarizeTraces();
    return report.listProblems().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILED;
  }

  private void writeReport(Machine machine, Set<String> liveHosts, PlanReport report)
      throws IOException {
    String text =
        "%d workers, seed %d, %d s idle before each first night, lost machines %s%n%s%n"
            .formatted(
                machine.getWorkerCount(),
                plan.seed,
                plan.idleDuration.toSeconds(),
                plan.hosts.stream().filter(host -> !liveHosts.contains(host)).toList(),
                report.formatText());
    Files.writeString(results.resolve("report.txt"), text);
    System.out.print(text);
  }
}
