package io.stagger.client.model;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.stagger.formats.output.ExportTimes;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The state of a job, and the content of {@code job.json}. Times are ISO 8601 instants.
 *
 * @param accepted whether the input is durable and the specification is committed
 * @param algorithm null for a dataset import
 * @param committedRounds the round count of the last committed global round, if there is one
 * @param waitFraction the share of worker time during iteration with no runnable task
 * @param discardedFraction the share of that time spent on work that was thrown away
 * @param stragglers the workers that were slow, paused or lost, the most costly first
 * @param waitReason why the job makes no progress now
 * @param metrics the algorithm's figures, such as {@code errorBound}; top-level fields in JSON
 */
@JsonIgnoreProperties(ExportTimes.FIELD_NAME)
public record JobStatus(
    String id,
    JobState state,
    boolean accepted,
    @Nullable String algorithm,
    @Nullable String input,
    @Nullable String dataset,
    Map<String, String> parameters,
    Sync sync,
    String idempotencyKey,
    String submitTime,
    @Nullable String endTime,
    @Nullable String estimatedFinishTime,
    long rounds,
    long globalRounds,
    @Nullable Long committedRounds,
    Seconds seconds,
    double waitFraction,
    double discardedFraction,
    long reassignedPartitions,
    NetworkBytes networkBytes,
    List<Stage> stages,
    List<Straggler> stragglers,
    @Nullable String waitReason,
    @Nullable ErrorDetail error,
    @JsonAnyGetter @JsonAnySetter Map<String, Object> metrics) {

  /** Wall time by phase. Import and iteration may overlap. */
  public record Seconds(
      double total,
      @JsonProperty("import") double importSeconds,
      @JsonProperty("iterate") double iterateSeconds,
      @JsonProperty("export") double exportSeconds) {}

  /** Bytes that workers sent to each other, messages and block transfers together. */
  public record NetworkBytes(
      @JsonProperty("import") long importBytes, @JsonProperty("iterate") long iterateBytes) {}

  /**
   * A stage that has started.
   *
   * @param name {@code import}, {@code join}, {@code iterate} or {@code export}
   * @param fraction progress from 0 to 1
   */
  public record Stage(
      String name,
      double fraction,
      boolean complete,
      double seconds,
      int attemptCount,
      long messageCount,
      long messageBytes,
      long blockBytes) {}

  /**
   * A worker that was slow, paused, excluded or lost during the job.
   *
   * @param slowdown its time for a task over that of the median worker, while it was slow
   * @param pausedSeconds the time in which it sent no heartbeat, and was not yet declared down
   * @param lostSeconds the time from being declared down until it worked on the job again
   * @param excludedSeconds the time in which it answered, but the job ran without it
   * @param costSeconds an estimate of how much longer the job took because of this worker
   */
  public record Straggler(
      String worker,
      double slowSeconds,
      @Nullable Double slowdown,
      double pausedSeconds,
      double lostSeconds,
      @JsonSetter(nulls = Nulls.AS_EMPTY) double excludedSeconds,
      double costSeconds) {}

  public OptionalDouble findMetric(String name) {
    return metrics.get(name) instanceof Number value
        ? OptionalDouble.of(value.doubleValue())
        : OptionalDouble.empty();
  }

  /** Returns a field such as {@code fingerprints}, which is empty if the job lacks it. */
  public Map<String, String> getStringMap(String name) {
    Map<String, String> strings = new TreeMap<>();
    if (metrics.get(name) instanceof Map<?, ?> entries) {
      entries.forEach((key, value) -> strings.put(String.valueOf(key), String.valueOf(value)));
    }
    return strings;
  }

  /** Returns a copy whose times include an export of {@code exportSeconds}. */
  public JobStatus withExportSeconds(double exportSeconds) {
    var withExport =
        new Seconds(
            Math.round((seconds.total() - seconds.exportSeconds() + exportSeconds) * 1e3) / 1e3,
            seconds.importSeconds(),
            seconds.iterateSeconds(),
            exportSeconds);
    return new JobStatus(
        id,
        state,
        accepted,
        algorithm,
        input,
        dataset,
        parameters,
        sync,
        idempotencyKey,
        submitTime,
        endTime,
        estimatedFinishTime,
        rounds,
        globalRounds,
        committedRounds,
        withExport,
        waitFraction,
        discardedFraction,
        reassignedPartitions,
        networkBytes,
        stages,
        stragglers,
        waitReason,
        error,
        metrics);
  }
}
