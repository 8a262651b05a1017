package io.stagger.benchmarks.machines;

import io.stagger.cli.straggler.StragglerSchedule;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The conditions under which the plan's jobs run once, one after the other. */
record Night(String label, StragglerSchedule schedule, List<String> jobOptions) {
  /** Parses a comma-separated list of a sync mode, a schedule and tuning switches. */
  static Night parseNight(String text) {
    StragglerSchedule schedule = StragglerSchedule.ROTATING;
    List<String> options = new ArrayList<>();
    for (String item : text.split(",", -1)) {
      if (item.contains("=")) {
        options.add("--tuning=" + item);
      } else if (item.equals("barrier") || item.equals("partial")) {
        options.add("--sync=" + item);
      } else if (!item.equals("default")) {
        schedule = StragglerSchedule.valueOf(item.toUpperCase(Locale.ROOT).replace('-', '_'));
      }
    }
    return new Night(text, schedule, List.copyOf(options));
  }
}
