package io.stagger.benchmarks.preemption;

import io.stagger.api.StaggerException;
import io.stagger.benchmarks.page.PageWorkload;
import io.stagger.cli.console.BaseCommand;
import io.stagger.cli.console.TextFormat;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code benchmark timetable}. */
@Command(
    name = "timetable",
    description =
        "Print the preemptions of 'machines --workload page', for a script that destroys machines.")
public final class TimetableCommand extends BaseCommand {
  @Option(names = "--workers", required = true, description = "The machines with a worker.")
  int workerCount;

  @Option(names = "--duration", paramLabel = "DURATION", description = "Default: 10m.")
  Duration duration = Duration.ofMinutes(10);

  @Option(names = "--seed", description = "Default: 1.")
  long seed = 1;

  @Option(names = "--time-scale", description = "Multiplies all times. Default: 1.")
  double timeScale = 1;

  @Override
  public Integer call() {
    if (workerCount < 2 || workerCount > 10_000) {
      throw StaggerException.invalidInput(
          "--workers must be from 2 to 10000, but is " + workerCount);
    }
    var slots = new BitSet();
    slots.set(0, workerCount);
    List<Timetable.Event> events =
        Timetable.forMachines(
                workerCount, PageWorkload.listShardHolders(workerCount, slots, 2), seed, timeScale)
            .listEvents(duration);
    return printResult(
        events,
        TextFormat.formatTable(
            List.of("seconds", "action", "worker", "pool"),
            events,
            event ->
                List.of(
                    "%.1f".formatted(event.timeMillis() / 1e3),
                    event.action(),
                    event.slot(),
                    PageWorkload.getPoolName(event.slot()))));
  }
}
