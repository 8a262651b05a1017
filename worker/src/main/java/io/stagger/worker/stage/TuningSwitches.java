package io.stagger.worker.stage;

import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.SyncMode;
import java.util.List;
import java.util.Map;

/** The engine switches that {@code --tuning} can set. */
public final class TuningSwitches {
  private static final List<String> NAMES =
      List.of(
          "checkpoint-interval-millis",
          "direct-routes",
          "flushes-per-step",
          "group-rounds",
          "group-size",
          "hops-per-step",
          "min-slice-rows",
          "partitioner",
          "partitions-per-worker",
          "reassignment",
          "remote-target-work",
          "slices-per-thread",
          "split-bytes");

  private TuningSwitches() {}

  /** Returns the switches of {@code spec}. Rejects an unknown name, which would have no effect. */
  public static JobParameters parse(JobSpec spec) {
    for (String name : spec.getTuningMap().keySet()) {
      if (spec.getChecksTuning() && !NAMES.contains(name)) {
        throw StaggerException.invalidInput(
            "tuning switch '%s' is not one of %s".formatted(name, NAMES));
      }
    }
    return new JobParameters(spec.getTuningMap(), Map.of());
  }

  /** Returns the integer switch {@code name}, which must be from {@code min} to {@code max}. */
  public static int parseCount(
      JobParameters switches, String name, int defaultValue, int min, int max) {
    int value = switches.getInt(name, defaultValue);
    if (value < min || value > max) {
      throw StaggerException.invalidInput(
          "tuning %s must be from %d to %d, but is %d".formatted(name, min, max, value));
    }
    return value;
  }

  /** Rejects an invalid value of a switch that only the iteration of a graph job reads. */
  public static void checkIterationSwitches(JobSpec spec) {
    JobParameters switches = parse(spec);
    for (String name : List.of("flushes-per-step", "group-rounds", "hops-per-step")) {
      parseRepeatCount(switches, name, 1);
    }
    parseCheckpointIntervalMillis(switches, 0);
    allowsReassignment(spec);
  }

  /** Returns the switch {@code name}, which counts repetitions within a step or round. */
  public static int parseRepeatCount(JobParameters switches, String name, int defaultValue) {
    return parseCount(switches, name, defaultValue, 1, 64);
  }

  public static int parseCheckpointIntervalMillis(JobParameters switches, int defaultMillis) {
    return parseCount(switches, "checkpoint-interval-millis", defaultMillis, 0, Integer.MAX_VALUE);
  }

  /** Returns whether the job runs with {@code --sync barrier}, which overrides the switches. */
  public static boolean usesBarrier(JobSpec spec) {
    return spec.getSyncMode() == SyncMode.SYNC_MODE_BARRIER;
  }

  /** Returns whether work may move from a slow worker to another one. */
  public static boolean allowsReassignment(JobSpec spec) {
    return parse(spec).getBoolean("reassignment", true) && !usesBarrier(spec);
  }
}
