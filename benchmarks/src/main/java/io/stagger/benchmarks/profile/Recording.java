package io.stagger.benchmarks.profile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** The lines of a {@link MachineRecorder}, and of its successors on replaced machines. */
record Recording(String name, List<Sample> samples, List<LogLine> logLines) {
  record Processor(String model, long probeMicros, List<String> flags) {}

  /** Times are epoch seconds. {@code nodeId} is empty while the machine has no node. */
  record Sample(
      Window window,
      String nodeId,
      Processor processor,
      Map<String, Integer> columns,
      int[] values) {
    double getValue(String column) {
      int index = columns.getOrDefault(column, values.length);
      return index < values.length ? values[index] : 0;
    }

    double getLevel(Object name) {
      return getValue(ResourceSampler.LEVEL_PREFIX + name);
    }

    double getRate(String column) {
      return getValue(column) / window.getSeconds();
    }

    /** Returns a CPU time as a number of cores. */
    double getCores(String column) {
      return getRate(column) * ProcFiles.TICK_MILLIS / 1e3;
    }

    Stream<String> streamColumns(String prefix) {
      return columns.keySet().stream().filter(column -> column.startsWith(prefix));
    }
  }

  /** {@code time} is that of the preceding sample's end. */
  record LogLine(double time, String text) {}

  static List<Recording> readRecordings(Path resultDirectory) throws IOException {
    List<Recording> recordings = new ArrayList<>();
    try (Stream<Path> files = Files.list(resultDirectory.resolve(RecordingFiles.DIRECTORY_NAME))) {
      for (Path file : files.sorted().toList()) {
        try (var reader =
            new BufferedReader(
                new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8))) {
          String name = file.getFileName().toString().replace(RecordingFiles.SUFFIX, "");
          recordings.add(parseLines(name, reader.lines().toList()));
        }
      }
    }
    return recordings;
  }

  static Recording parseLines(String name, List<String> lines) {
    var recording = new Recording(name, new ArrayList<>(), new ArrayList<>());
    var processor = new Processor("", 0, List.of());
    Map<String, Integer> columns = Map.of();
    String nodeId = "";
    long millis = 0;
    for (String line : lines) {
      String[] fields = line.split("\t", -1);
      switch (fields[0]) {
        case "processor" ->
            processor =
                new Processor(fields[1], Long.parseLong(fields[2]), List.of(fields[3].split(" ")));
        case "start" -> {
          millis = Long.parseLong(fields[1]);
          nodeId = "";
        }
        case "nodes" -> nodeId = fields[1];
        case "columns" -> {
          columns = new HashMap<>();
          for (int index = 1; index < fields.length; index++) {
            columns.put(fields[index], index - 1);
          }
        }
        case "sample" -> {
          long endMillis = millis + Long.parseLong(fields[1]);
          int[] values =
              Stream.of(fields)
                  .skip(2)
                  .mapToInt(field -> field.isEmpty() ? 0 : Integer.parseInt(field))
                  .toArray();
          if (endMillis > millis) {
            var window = new Window(millis / 1e3, endMillis / 1e3);
            recording.samples.add(new Sample(window, nodeId, processor, columns, values));
          }
          millis = endMillis;
        }
        default ->
            recording.logLines.add(
                new LogLine(millis / 1e3, line.substring(line.indexOf('\t') + 1)));
      }
    }
    return recording;
  }

  List<Sample> listSamples(Window window) {
    return samples.stream().filter(sample -> sample.window().getOverlap(window) > 0).toList();
  }
}
