package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.location.InputVersion;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.JobSummary;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares what a repeated stage lists and reads with what its job has read before. */
final class InputChanges {
  private static final Set<String> DATASET_COUNTS =
      Set.of("dimensionCount", "edgeCount", "pointCount", "vertexCount");

  private InputChanges() {}

  /** Returns the name of an input that has another version or checksum in {@code summary}. */
  static @Nullable String findChangedInput(JobTable jobs, JobRecord job, JobSummary summary) {
    Map<String, Long> earlierChecksums = mergeEarlierSummaries(jobs, job).getInputChecksumsMap();
    return Stream.concat(
            streamMismatches(
                summary.getInputVersionsMap(),
                job.getRequiredInputVersionsMap(),
                (actual, expected) ->
                    InputVersion.parse(actual).matchesVersion(InputVersion.parse(expected))),
            streamMismatches(summary.getInputChecksumsMap(), earlierChecksums, Long::equals))
        .filter(
            name -> !(job.getSpec().getWarmStartIsHint() && name.equals(ReadOptions.WARM_START)))
        .sorted()
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns how the dataset in {@code summary} differs from the job's earlier one. An earlier
   * release recorded no checksum, and its readers give some unchanged files another meaning.
   */
  static @Nullable String findChangedShape(JobTable jobs, JobRecord job, JobSummary summary) {
    JobSummary earlier = mergeEarlierSummaries(jobs, job);
    if (earlier.getInputChecksumsCount() > 0) {
      return null;
    }
    Map<String, String> actual = describeShape(job, summary);
    Map<String, String> expected = describeShape(job, earlier);
    return streamMismatches(actual, expected, String::equals)
        .findFirst()
        .map(name -> "%s is %s instead of %s".formatted(name, actual.get(name), expected.get(name)))
        .orElse(null);
  }

  private static Map<String, String> describeShape(JobRecord job, JobSummary summary) {
    Map<String, String> shape = new TreeMap<>();
    summary
        .getMetricsMap()
        .forEach((name, value) -> {
          if (DATASET_COUNTS.contains(name)) {
            shape.put(name, Long.toString(value.longValue()));
          } else if (name.equals("textIdBytes")) {
            shape.put("the id type", value > 0 ? "string" : "integer");
          }
        });
    // The releases describe the columns of points in different words.
    if (job.getSpec().getDatasetKind() == DatasetKind.DATASET_KIND_GRAPH) {
      summary.getSchemasMap().entrySet().stream()
          .filter(schema -> !schema.getKey().equals(ReadOptions.WARM_START))
          .forEach(schema ->
              shape.put("the schema of " + schema.getKey(), "'" + schema.getValue() + "'"));
    }
    return shape;
  }

  private static JobSummary mergeEarlierSummaries(JobTable jobs, JobRecord job) {
    JobSummary.Builder merged = JobSummary.newBuilder();
    job.getEarlierStagesList().forEach(stage -> merged.mergeFrom(stage.getResult().getSummary()));
    JobRecord original = jobs.findJob(job.getRecomputedJobId());
    if (original != null) {
      merged.mergeFrom(original.getSummary());
    }
    return merged.build();
  }

  private static <V> Stream<String> streamMismatches(
      Map<String, V> actual, Map<String, V> expected, BiPredicate<V, V> matcher) {
    return actual.entrySet().stream()
        .filter(entry -> {
          V expectedValue = expected.get(entry.getKey());
          return expectedValue != null && !matcher.test(entry.getValue(), expectedValue);
        })
        .map(Map.Entry::getKey);
  }
}
