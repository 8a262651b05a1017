package io.stagger.benchmarks.timeline;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stagger.cli.console.TextFormat;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;

/** The workers' time in a job's trace, by task kind and over time. */
public final class TraceSummary {
  private static final int INTERVAL_COUNT = 30;

  /** Times are seconds from the start of the trace. */
  private record Span(String name, int worker, double start, double end) {}

  private final List<Span> spans;
  private final long workerCount;

  private TraceSummary(List<Span> spans) {
    this.spans = spans.stream().sorted(Comparator.comparingDouble(Span::start)).toList();
    workerCount = spans.stream().mapToInt(Span::worker).distinct().count();
  }

  /** Reads the output of {@code stagger job trace}, compressed if its name ends in ".gz". */
  public static TraceSummary readTrace(Path file) throws IOException {
    List<Span> spans = new ArrayList<>();
    try (InputStream input = Files.newInputStream(file);
        JsonParser parser =
            new ObjectMapper()
                .createParser(
                    file.toString().endsWith(".gz") ? new GZIPInputStream(input) : input)) {
      while (parser.nextToken() != null) {
        if (parser.hasToken(JsonToken.START_OBJECT)
            && parser.getParsingContext().getParent().inArray()) {
          JsonNode event = parser.readValueAsTree();
          if (event.has("dur")) {
            double start = event.path("ts").asDouble() / 1e6;
            double end = start + event.path("dur").asDouble() / 1e6;
            spans.add(
                new Span(
                    event.path("name").asText().intern(), event.path("pid").asInt(), start, end));
          }
        }
      }
    }
    return new TraceSummary(spans);
  }

  public String formatText() {
    Map<String, List<Span>> spansByName =
        spans.stream()
            .collect(Collectors.groupingBy(Span::name, LinkedHashMap::new, Collectors.toList()));
    if (spansByName.isEmpty()) {
      return "The trace has no spans.";
    }
    spansByName.put("all", spans);
    return TextFormat.formatTable(
                List.of(
                    "task",
                    "workers",
                    "spans",
                    "mean s",
                    "max s",
                    "first start",
                    "median start",
                    "median end",
                    "last end"),
                List.copyOf(spansByName.entrySet()),
                entry -> formatRow(entry.getKey(), entry.getValue()))
            .strip()
        + "\n"
        + formatUtilization();
  }

  private List<Object> formatRow(String name, List<Span> selected) {
    List<Double> totals = reduceByWorker(selected, span -> span.end() - span.start(), Double::sum);
    List<Double> starts = reduceByWorker(selected, Span::start, Math::min);
    List<Double> ends = reduceByWorker(selected, Span::end, Math::max);
    List<Object> cells = new ArrayList<>(List.of(name, totals.size(), selected.size()));
    for (double seconds :
        List.of(
            totals.stream().mapToDouble(total -> total).sum() / (double) workerCount,
            totals.getLast(),
            starts.getFirst(),
            starts.get(starts.size() / 2),
            ends.get(ends.size() / 2),
            ends.getLast())) {
      cells.add("%.2f".formatted(seconds));
    }
    return cells;
  }

  /** Returns one value for each worker with spans, in ascending order. */
  private static List<Double> reduceByWorker(
      Collection<Span> selected, Function<Span, Double> value, BinaryOperator<Double> reducer) {
    return selected.stream()
        .collect(Collectors.toMap(Span::worker, value, reducer))
        .values()
        .stream()
        .sorted()
        .toList();
  }

  private String formatUtilization() {
    double width = spans.stream().mapToDouble(Span::end).max().orElseThrow() / INTERVAL_COUNT;
    double[] busyThreads = new double[INTERVAL_COUNT];
    for (Span span : spans) {
      TimelineCommand.addCoverage(busyThreads, span.start() / width, span.end() / width);
    }
    return Arrays.stream(busyThreads)
        .mapToObj(count -> "%.0f".formatted(100 * count / (double) workerCount))
        .collect(Collectors.joining(" ", "%% in a task, each %.2f s: ".formatted(width), ""));
  }
}
