package io.stagger.worker.stage;

import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.transport.proto.JobSpec;
import java.util.List;
import java.util.Map;

/** The engine switches that {@code --tuning} can set. */
public final class TuningSwitches {
  private static final List<String> NAMES =
      List.of(
          "cache-transfer",
          "checkpoint-interval-millis",
          "eager-sweeps",
          "exchange",
          "grace-percent",
          "import-direct-limit",
          "max-staleness",
          "min-slice-rows",
          "partitioner",
          "partitions-per-worker",
          "reassignment",
          "remote-target-work",
          "slices-per-thread",
          "split-bytes",
          "topology");

  private TuningSwitches() {}

  /** Returns the switches of {@code spec}. Rejects an unknown name, which would have no effect. */
  public static JobParameters parse(JobSpec spec) {
    for (String name : spec.getTuningMap().keySet()) {
      if (!NAMES.contains(name)) {
        throw StaggerException.invalidInput(
            "tuning switch '%s' is not one of %s".formatted(name, NAMES));
      }
    }
    return new JobParameters(spec.getTuningMap(), Map.of());
  }
}
