package io.stagger.benchmarks.machines;

import io.stagger.cli.console.ClusterCommand;
import io.stagger.cli.console.ExitCodes;
import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.cli.straggler.StragglerInjector;
import io.stagger.cli.straggler.StragglerSchedule;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code benchmark stragglers}. */
@Command(
    name = "stragglers",
    description =
        "Slow this machine's workers. With the same seed, all machines follow one schedule.")
public final class StragglersCommand extends ClusterCommand {
  @Option(names = "--schedule", description = "rotating, persistent, one-10x or fifth-slow.")
  StragglerSchedule schedule = StragglerSchedule.ROTATING;

  @Option(names = "--seed", description = "Default: 1.")
  long seed = 1;

  @Option(names = "--duration", description = "SIGTERM also ends the schedule. Default: 1h.")
  Duration duration = Duration.ofHours(1);

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var _ =
        new StragglerInjector(
            ClusterDirectory.open(getClusterPath()), createClient(), schedule, seed, 1)) {
      Thread.sleep(duration);
    }
    return ExitCodes.SUCCESS;
  }
}
