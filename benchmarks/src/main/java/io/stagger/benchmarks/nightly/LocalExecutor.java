package io.stagger.benchmarks.nightly;

import io.stagger.api.StaggerException;
import io.stagger.cli.straggler.StragglerSchedule;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Runs each job as {@code stagger --local}, so that its time includes starting the cluster.
 *
 * @param launcher the command line up to and including {@code bin/stagger}
 */
public record LocalExecutor(List<String> launcher, Workload workload, List<String> extraArguments)
    implements JobExecutor {
  @Override
  public SequencedMap<String, TimedJob> runNightly(
      SequencedMap<String, Path> inputs, Configuration configuration, Path outputDirectory)
      throws IOException, InterruptedException {
    if (configuration.schedule() != StragglerSchedule.NONE) {
      throw StaggerException.invalidInput("--stragglers needs --workload box, graph or page-32");
    }
    SequencedMap<String, TimedJob> jobs = new LinkedHashMap<>();
    for (Map.Entry<String, Path> input : inputs.entrySet()) {
      List<String> command = new ArrayList<>(launcher);
      command.addAll(
          List.of(
              input.getKey(),
              "--local",
              "--json",
              "--sync=" + configuration.sync(),
              "--input=" + input.getValue(),
              "--output=" + outputDirectory.resolve(input.getKey())));
      workload
          .getParameters(input.getKey())
          .forEach((name, value) -> command.add("--" + name + "=" + value));
      configuration.tuning().forEach(setting -> command.add("--tuning=" + setting));
      command.addAll(extraArguments);
      TimedProcess run = TimedProcess.runProcess(new ProcessBuilder(command));
      jobs.put(
          input.getKey(),
          new TimedJob(Json.parse(run.output(), JobStatus.class), run.seconds(), run.peakMib()));
    }
    return jobs;
  }
}
