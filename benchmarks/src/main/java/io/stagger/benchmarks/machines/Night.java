package io.stagger.benchmarks.machines;

import io.stagger.cli.straggler.StragglerSchedule;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The conditions under which jobs run once, one after the other.
 *
 * @param jobs empty if the night runs the plan's jobs
 * @param destroysMachine whether one machine falls silent for good during the first job's import
 */
record Night(
    String label,
    StragglerSchedule schedule,
    List<String> jobOptions,
    List<PlannedJob> jobs,
    boolean destroysMachine) {
  static final String BARRIER_OPTION = "--sync=barrier";

  /** Lacks its value, which is the output of the last PageRank. */
  static final String WARM_START_OPTION = "--warm-start=";

  /** Parses a comma-separated list of a sync mode, a schedule, tunings, options and jobs. */
  static Night parseNight(String text) {
    StragglerSchedule schedule = StragglerSchedule.ROTATING;
    List<String> options = new ArrayList<>();
    List<PlannedJob> jobs = new ArrayList<>();
    List<String> items = List.of(text.split(",", -1));
    for (String item : items) {
      if (item.equals("warm-start")) {
        options.add(WARM_START_OPTION);
      } else if (item.startsWith("--")) {
        options.add(item);
      } else if (item.contains("=")) {
        options.add("--tuning=" + item);
      } else if (item.equals("barrier") || item.equals("partial")) {
        options.add("--sync=" + item);
      } else if (item.startsWith("pagerank") || item.startsWith("kmeans")) {
        jobs.add(PlannedJob.parseJob(item));
      } else if (!item.equals("default") && !item.equals("destroy")) {
        schedule = StragglerSchedule.valueOf(item.toUpperCase(Locale.ROOT).replace('-', '_'));
      }
    }
    return new Night(
        text, schedule, List.copyOf(options), List.copyOf(jobs), items.contains("destroy"));
  }

  boolean preemptsMachines() {
    return schedule == StragglerSchedule.PREEMPTION;
  }

  boolean usesBarrier() {
    return jobOptions.contains(BARRIER_OPTION);
  }
}
