package io.stagger.benchmarks.timeline;

import com.fasterxml.jackson.databind.JsonNode;
import io.stagger.api.StaggerException;
import io.stagger.cli.console.BaseCommand;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code benchmark timeline}. */
@Command(
    name = "timeline",
    description =
        "Draw the iterations of a barrier trace and a partial trace on one time axis, as SVG.")
public final class TimelineCommand extends BaseCommand {
  private static final int MARGIN = 20;
  private static final int PLOT_WIDTH = 860;
  private static final int PANEL_HEIGHT = 168;
  private static final int TITLE_HEIGHT = 36;
  private static final int SHADE_COUNT = 4;

  /** The compute spans of each worker, in microseconds from the first one. */
  private record Trace(Collection<List<JsonNode>> workers, long startMicros, long durationMicros) {}

  @Option(names = "--barrier", required = true, description = "The trace of the barrier run.")
  Path barrierFile = Path.of("");

  @Option(names = "--partial", required = true, description = "The trace of the partial run.")
  Path partialFile = Path.of("");

  @Option(
      names = "--spans",
      description = "A pattern for the span names to draw. Default: ${DEFAULT-VALUE}.")
  String spanPattern = "map|rebuild";

  @Option(names = "--output", required = true, description = "The SVG file.")
  Path output = Path.of("");

  private final StringBuilder svg = new StringBuilder();

  @Override
  public Integer call() throws IOException {
    Trace barrier = readTrace(barrierFile);
    Trace partial = readTrace(partialFile);
    double pixelsPerMicro =
        (double) PLOT_WIDTH / Math.max(barrier.durationMicros(), partial.durationMicros());
    int legendTop = 2 * (TITLE_HEIGHT + PANEL_HEIGHT);
    svg.append(
        """
        <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="14">
        <rect width="100%%" height="100%%" fill="#fff"/>
        """
            .formatted(PLOT_WIDTH + 2 * MARGIN, legendTop + TITLE_HEIGHT));
    drawPanel("--sync barrier", barrier, TITLE_HEIGHT, pixelsPerMicro);
    drawPanel("--sync partial", partial, 2 * TITLE_HEIGHT + PANEL_HEIGHT, pixelsPerMicro);
    drawText(
        "One row for each worker; time runs to the right. Blue: in a task. Beige: waiting.",
        legendTop + 24);
    Files.writeString(output, svg.append("</svg>\n"));
    return printResult(Map.of("file", output.toString()), "Wrote " + output);
  }

  private Trace readTrace(Path file) throws IOException {
    List<JsonNode> spans =
        Json.parse(Files.readAllBytes(file), JsonNode.class)
            .path("traceEvents")
            .valueStream()
            .filter(event ->
                event.path("dur").asLong() > 0 && event.path("name").asText().matches(spanPattern))
            .toList();
    if (spans.isEmpty()) {
      throw StaggerException.invalidInput(
          "%s has no span that matches %s".formatted(file, spanPattern));
    }
    long start = spans.stream().mapToLong(span -> span.path("ts").asLong()).min().orElseThrow();
    long end =
        spans.stream()
            .mapToLong(span -> span.path("ts").asLong() + span.path("dur").asLong())
            .max()
            .orElseThrow();
    return new Trace(
        new TreeMap<>(
                spans.stream().collect(Collectors.groupingBy(span -> span.path("pid").asInt())))
            .values(),
        start,
        end - start);
  }

  private void drawPanel(String title, Trace trace, int top, double pixelsPerMicro) {
    drawText("%s: %.1f s".formatted(title, trace.durationMicros() / 1e6), top - 8);
    svg.append(
        "<rect x=\"%d\" y=\"%d\" width=\"%.0f\" height=\"%d\" fill=\"#f6e3cb\"/>\n"
            .formatted(MARGIN, top, trace.durationMicros() * pixelsPerMicro, PANEL_HEIGHT));
    double rowHeight = (double) PANEL_HEIGHT / trace.workers().size();
    List<int[]> rows =
        trace.workers().stream()
            .map(spans -> computeShades(spans, trace.startMicros(), pixelsPerMicro))
            .toList();
    for (int shade = 1; shade <= SHADE_COUNT; shade++) {
      svg.append(
          "<path stroke=\"#1f5fa8\" stroke-width=\"%.2f\" opacity=\"%.2f\" d=\""
              .formatted(0.85 * rowHeight, (double) shade / SHADE_COUNT));
      for (int row = 0; row < rows.size(); row++) {
        drawRuns(rows.get(row), shade, top + (row + 0.5) * rowHeight);
      }
      svg.append("\"/>\n");
    }
  }

  /** Returns, for each pixel column, the share of its time in a span, from 0 to SHADE_COUNT. */
  private static int[] computeShades(
      List<JsonNode> spans, long startMicros, double pixelsPerMicro) {
    double[] coverage = new double[PLOT_WIDTH];
    for (JsonNode span : spans) {
      double start = (double) (span.path("ts").asLong() - startMicros) * pixelsPerMicro;
      addCoverage(coverage, start, start + span.path("dur").asDouble() * pixelsPerMicro);
    }
    return Arrays.stream(coverage)
        .mapToInt(share -> (int) Math.round(Math.min(1, share) * SHADE_COUNT))
        .toArray();
  }

  /** Adds to each element i the overlap of [i, i + 1) with [start, end). */
  static void addCoverage(double[] coverage, double start, double end) {
    for (int index = (int) start; index < Math.min(end, coverage.length); index++) {
      coverage[index] += Math.min(end, index + 1) - Math.max(start, index);
    }
  }

  private void drawRuns(int[] shades, int shade, double y) {
    int runLength = 0;
    for (int column = 0; column <= shades.length; column++) {
      if (column < shades.length && shades[column] == shade) {
        runLength++;
      } else if (runLength > 0) {
        svg.append("M%d %.1fh%d".formatted(MARGIN + column - runLength, y, runLength));
        runLength = 0;
      }
    }
  }

  private void drawText(String text, int baseline) {
    svg.append("<text x=\"%d\" y=\"%d\">%s</text>\n".formatted(MARGIN, baseline, text));
  }
}
