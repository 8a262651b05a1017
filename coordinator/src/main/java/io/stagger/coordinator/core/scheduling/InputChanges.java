package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.location.InputVersion;
import io.stagger.transport.proto.JobSummary;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares what a repeated stage lists and reads with what its job has read before. */
final class InputChanges {
  private InputChanges() {}

  /** Returns the name of an input that has another version or checksum in {@code summary}. */
  static @Nullable String findChangedInput(JobTable jobs, JobRecord job, JobSummary summary) {
    Map<String, Long> earlierChecksums = new HashMap<>();
    job.getEarlierStagesList()
        .forEach(stage ->
            earlierChecksums.putAll(stage.getResult().getSummary().getInputChecksumsMap()));
    JobRecord original = jobs.findJob(job.getRecomputedJobId());
    if (original != null) {
      earlierChecksums.putAll(original.getSummary().getInputChecksumsMap());
    }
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
