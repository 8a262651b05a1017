package io.stagger.cli.console;

import io.stagger.client.model.JobStatus;
import io.stagger.formats.location.InputVersion;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.TypeConversionException;

/** The text forms of durations, tables and jobs. */
public final class TextFormat {
  private static final String DURATION_PART = "(\\d{1,6}(?:\\.\\d+)?)(ms|s|m|h|d)";
  private static final Map<String, Integer> UNIT_MILLIS =
      Map.of("ms", 1, "s", 1000, "m", 60_000, "h", 3_600_000, "d", 86_400_000);

  private static final int MAX_PRINTED_STRAGGLERS = 8;

  private TextFormat() {}

  static Duration parseDuration(String text) {
    if (!text.matches("(" + DURATION_PART + "){1,5}")) {
      throw new TypeConversionException(
          "expected a duration such as 500ms, 90s, 45m or 1h30m, but found '%s'".formatted(text));
    }
    return Duration.ofMillis(
        Math.round(
            Pattern.compile(DURATION_PART)
                .matcher(text)
                .results()
                .mapToDouble(part ->
                    Double.parseDouble(part.group(1))
                        * Objects.requireNonNull(UNIT_MILLIS.get(part.group(2))))
                .sum()));
  }

  /** Keeps names and file content from acting as terminal escape sequences. */
  public static String escapeControls(String text) {
    return text.replaceAll("[\\p{Cc}&&[^\n\t]]", "?");
  }

  /** Aligns the cells that {@code getCells} returns for each item under {@code headings}. */
  public static <T> String formatTable(
      List<String> headings, List<T> items, Function<T, List<Object>> getCells) {
    List<List<String>> rows = new ArrayList<>(List.of(headings));
    items.forEach(item -> rows.add(getCells.apply(item).stream().map(String::valueOf).toList()));
    StringBuilder format = new StringBuilder();
    for (int index = 0; index < headings.size(); index++) {
      int column = index;
      int width = rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow();
      format.append("%-").append(width + 2).append('s');
    }
    return rows.stream()
        .map(row -> format.toString().formatted(row.toArray()).stripTrailing())
        .collect(Collectors.joining("\n"));
  }

  public static String describeJob(JobStatus job) {
    JobStatus.Seconds seconds = job.seconds();
    StringBuilder text = new StringBuilder();
    text.append(
        "Job %s (%s) is %s after %.1f s: import %.1f s, iterate %.1f s, export %.1f s"
            .formatted(
                job.id(),
                getJobName(job),
                job.state(),
                seconds.total(),
                seconds.importSeconds(),
                seconds.iterateSeconds(),
                seconds.exportSeconds()));
    if (job.rounds() > 0) {
      text.append("\n  rounds: %d (%d global)".formatted(job.rounds(), job.globalRounds()));
    }
    Map<String, Object> metrics = new TreeMap<>(job.metrics());
    metrics.remove("fingerprints");
    metrics.remove(InputVersion.FIELD_NAME);
    metrics.forEach((name, value) -> {
      text.append("\n  ").append(name).append(':');
      if (value instanceof Map<?, ?> entries) {
        entries.forEach(
            (key, entry) -> text.append("\n    ").append(escapeControls(key + ": " + entry)));
      } else {
        text.append(' ').append(escapeControls(String.valueOf(value)));
      }
    });
    job.stragglers().stream()
        .limit(MAX_PRINTED_STRAGGLERS)
        .forEach(worker -> text.append("\n  ").append(describeStraggler(worker)));
    if (job.stragglers().size() > MAX_PRINTED_STRAGGLERS) {
      text.append(
          "\n  --json lists %d more stragglers"
              .formatted(job.stragglers().size() - MAX_PRINTED_STRAGGLERS));
    }
    if (job.waitReason() != null) {
      text.append("\n  waiting: ").append(job.waitReason());
    }
    return text.toString();
  }

  private static String describeStraggler(JobStatus.Straggler worker) {
    List<String> states = new ArrayList<>();
    if (worker.slowSeconds() > 0) {
      states.add("%.1fx slow for %.1f s".formatted(worker.slowdown(), worker.slowSeconds()));
    }
    if (worker.pausedSeconds() > 0) {
      states.add("paused for %.1f s".formatted(worker.pausedSeconds()));
    }
    if (worker.excludedSeconds() > 0) {
      states.add("excluded for %.1f s".formatted(worker.excludedSeconds()));
    }
    if (worker.lostSeconds() > 0) {
      states.add("lost for %.1f s".formatted(worker.lostSeconds()));
    }
    return "straggler %s: %s; cost the job about %.1f s"
        .formatted(worker.worker(), String.join(", ", states), worker.costSeconds());
  }

  public static String getJobName(JobStatus job) {
    return Objects.requireNonNullElse(job.algorithm(), "import");
  }

  public static String formatTime(Instant time) {
    return DateTimeFormatter.ofPattern("HH:mm:ss").format(time.atZone(ZoneId.systemDefault()));
  }
}
