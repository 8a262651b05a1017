package io.stagger.benchmarks.profile;

import io.stagger.benchmarks.profile.Recording.Sample;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The samples of the workers' machines during one job, joined with its trace. */
final class WorkerUsage {
  private static final double NEGLIGIBLE_SHARE = 0.02;

  private final List<Sample> samples;
  private final Map<String, List<Sample>> samplesByWorker;
  private final IdentityHashMap<Sample, Double> taskCounts = new IdentityHashMap<>();

  WorkerUsage(List<Recording> recordings, JobTrace trace, Window job) {
    samples =
        recordings.stream()
            .flatMap(recording -> recording.listSamples(job).stream())
            .filter(sample -> sample.nodeId().contains("worker"))
            .toList();
    samplesByWorker = samples.stream().collect(Collectors.groupingBy(Sample::nodeId));
    trace
        .workers()
        .forEach((id, worker) -> {
          for (Sample sample : listSamples(id)) {
            double taskSeconds =
                worker.spans().stream()
                    .mapToDouble(span -> span.window().getOverlap(sample.window()))
                    .sum();
            taskCounts.put(sample, taskSeconds / sample.window().getSeconds());
          }
        });
  }

  List<Sample> listSamples() {
    return samples;
  }

  List<Sample> listSamples(String workerId) {
    return samplesByWorker.getOrDefault(workerId, List.of());
  }

  /**
   * Returns the share of each use during {@code window}. A sample that lies partly inside counts in
   * proportion.
   *
   * @param efforts tell when each worker has ended the phase
   */
  Map<CoreUse, Double> computeShares(
      List<Sample> selected, Window window, Map<String, Phase.Effort> efforts) {
    Map<CoreUse, Double> shares = new EnumMap<>(CoreUse.class);
    for (Sample sample : selected) {
      double seconds = sample.window().getOverlap(window);
      if (seconds > 0) {
        Phase.Effort effort = efforts.get(sample.nodeId());
        double end = effort == null ? window.end() : effort.end();
        double endedSeconds =
            sample.window().getOverlap(new Window(Math.max(end, window.start()), window.end()));
        addCores(shares, sample, false, seconds - endedSeconds);
        addCores(shares, sample, true, endedSeconds);
      }
    }
    double total = shares.values().stream().mapToDouble(value -> value).sum();
    shares.replaceAll((_, coreSeconds) -> total == 0 ? 0 : coreSeconds / total);
    return shares;
  }

  private void addCores(
      Map<CoreUse, Double> coreSeconds, Sample sample, boolean hasEndedPhase, double seconds) {
    if (seconds > 0) {
      CoreUse.divideCores(sample, taskCounts.getOrDefault(sample, 0.0), hasEndedPhase)
          .forEach((use, cores) -> coreSeconds.merge(use, cores * seconds, Double::sum));
    }
  }

  /** Describes work that has no trace. A worker ends it with nearly all of its CPU time. */
  Phase estimatePhase(String name, Window window) {
    ToDoubleFunction<Sample> cpuSeconds =
        sample ->
            (sample.getCores("thread.compute") + sample.getCores("thread.blocking"))
                * sample.window().getOverlap(window);
    Map<String, Phase.Effort> efforts = new HashMap<>();
    samplesByWorker.forEach((id, workerSamples) -> {
      double total = workerSamples.stream().mapToDouble(cpuSeconds).sum();
      double remaining = total;
      for (Sample sample : workerSamples) {
        if (remaining > NEGLIGIBLE_SHARE * total) {
          efforts.put(
              id, new Phase.Effort(Math.min(sample.window().end(), window.end()), total, 0));
        }
        remaining -= cpuSeconds.applyAsDouble(sample);
      }
    });
    if (efforts.isEmpty()) {
      efforts.put("", new Phase.Effort(window.end(), 0, 0));
    }
    return new Phase(name, window.start(), efforts);
  }

  /** Returns the mean of {@code value} over the time of {@code selected} within {@code window}. */
  static double computeMean(List<Sample> selected, Window window, ToDoubleFunction<Sample> value) {
    double sum = 0;
    double totalSeconds = 0;
    for (Sample sample : selected) {
      double seconds = sample.window().getOverlap(window);
      if (seconds > 0) {
        sum += seconds * value.applyAsDouble(sample);
        totalSeconds += seconds;
      }
    }
    return totalSeconds == 0 ? 0 : sum / totalSeconds;
  }
}
