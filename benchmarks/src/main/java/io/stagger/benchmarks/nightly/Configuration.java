package io.stagger.benchmarks.nightly;

import io.stagger.cli.straggler.StragglerSchedule;
import io.stagger.client.model.Sync;
import java.util.List;
import java.util.Locale;

/** One of the alternatives that a benchmark compares. */
public record Configuration(Sync sync, StragglerSchedule schedule, List<String> tuning) {
  public static final Configuration DEFAULT =
      new Configuration(Sync.PARTIAL, StragglerSchedule.NONE, List.of());

  String getLabel() {
    return (sync.name().toLowerCase(Locale.ROOT) + " " + schedule + " " + String.join(",", tuning))
        .strip();
  }
}
