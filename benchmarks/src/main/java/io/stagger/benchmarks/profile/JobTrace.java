package io.stagger.benchmarks.profile;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;

/**
 * The output of {@code stagger job trace}, in epoch seconds.
 *
 * @param roundEnds when the leader first heard of each round count, and last of the count 0
 * @param iterationTaskSeconds the workers' own count of their task time while iterating
 * @param mergeSeconds the longest interval within which a thread's spans were merged
 */
record JobTrace(
    Map<String, Worker> workers,
    NavigableMap<Long, Double> roundEnds,
    double iterationTaskSeconds,
    double mergeSeconds) {
  private static final Set<String> FAULT_NAMES = Set.of("lost", "paused");

  record Span(String name, Window window) {}

  record TaskName(String stage, String name) {}

  /** All of one worker's tasks with one name. Merged spans do not affect these figures. */
  record TaskTotal(Window window, double busySeconds, long taskCount) {}

  /** {@code faults} are the times in which the leader considered the worker paused or lost. */
  record Worker(String id, Map<TaskName, TaskTotal> totals, List<Span> spans, List<Span> faults) {}

  /** Reads {@code file}, which is compressed if its name ends in ".gz". */
  static JobTrace readTrace(Path file) throws IOException {
    JsonNode root;
    try (InputStream input = Files.newInputStream(file)) {
      root =
          new ObjectMapper()
              .readTree(file.toString().endsWith(".gz") ? new GZIPInputStream(input) : input);
    }
    JsonNode metadata = root.path("metadata");
    double origin = getSeconds(metadata, "originEpochMicros");
    Map<String, Worker> workers = new LinkedHashMap<>();
    double mergeSeconds = 0;
    for (JsonNode node : metadata.path("workers")) {
      Worker worker = parseWorker(node, origin);
      workers.put(worker.id(), worker);
      mergeSeconds = Math.max(mergeSeconds, getSeconds(node, "mergeInterval"));
    }
    NavigableMap<Long, Double> roundEnds = new TreeMap<>();
    for (JsonNode sample : metadata.path("progress")) {
      long roundCount = sample.path("rounds").asLong();
      if (roundCount == 0 || !roundEnds.containsKey(roundCount)) {
        roundEnds.put(roundCount, origin + getSeconds(sample, "time"));
      }
    }
    if (!metadata.isMissingNode()) {
      addEvents(root.path("traceEvents"), origin, workers);
    }
    double iterationTaskSeconds =
        root.path("traceEvents")
            .valueStream()
            .mapToDouble(event -> event.at("/args/computeSeconds").asDouble())
            .sum();
    return new JobTrace(workers, roundEnds, iterationTaskSeconds, mergeSeconds);
  }

  /** Returns when each worker began {@code task}. */
  Map<String, Double> findStarts(TaskName task) {
    Map<String, Double> starts = new HashMap<>();
    workers.forEach((id, worker) -> {
      TaskTotal total = worker.totals().get(task);
      if (total != null) {
        starts.put(id, total.window().start());
      }
    });
    return starts;
  }

  /** Returns the share of the iteration's task time whose spans have reached the leader. */
  double computeCoverage() {
    double seconds =
        workers.values().stream()
            .flatMap(worker -> worker.totals().entrySet().stream())
            .filter(total -> total.getKey().stage().equals("iterate"))
            .mapToDouble(total -> total.getValue().busySeconds())
            .sum();
    return iterationTaskSeconds == 0 ? 1 : seconds / iterationTaskSeconds;
  }

  private static Worker parseWorker(JsonNode node, double origin) {
    Map<TaskName, TaskTotal> totals = new HashMap<>();
    for (JsonNode task : node.path("tasks")) {
      totals.put(
          new TaskName(task.path("stage").asText(), task.path("name").asText()),
          new TaskTotal(
              new Window(origin + getSeconds(task, "start"), origin + getSeconds(task, "end")),
              getSeconds(task, "busy"),
              task.path("count").asLong()));
    }
    return new Worker(node.path("name").asText(), totals, new ArrayList<>(), new ArrayList<>());
  }

  private static void addEvents(JsonNode events, double origin, Map<String, Worker> workers) {
    Map<Integer, Worker> workersByProcess = new HashMap<>();
    for (JsonNode event : events) {
      String name = event.path("name").asText().intern();
      if (name.equals("process_name")) {
        workersByProcess.put(
            event.path("pid").asInt(), workers.get(event.at("/args/name").asText()));
      }
      Worker worker = Objects.requireNonNull(workersByProcess.get(event.path("pid").asInt()));
      double start = origin + getSeconds(event, "ts");
      if (event.has("dur")) {
        worker.spans().add(new Span(name, new Window(start, start + getSeconds(event, "dur"))));
      } else if (FAULT_NAMES.contains(name)) {
        double end = start + event.at("/args/seconds").asDouble();
        worker.faults().add(new Span(name, new Window(start, end)));
      }
    }
  }

  private static double getSeconds(JsonNode node, String microsField) {
    return node.path(microsField).asLong() / 1e6;
  }
}
