package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.proto.JobRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Exports to one location run in the order of their submission, so the last one's output stays. */
final class ExportOrder {
  private ExportOrder() {}

  /** Returns why {@code job} must wait for one of {@code activeJobs}, or null. */
  static @Nullable String findWaitReason(JobRecord job, List<JobRecord> activeJobs) {
    if (!job.getSpec().hasExport()) {
      return null;
    }
    String location = normalizeLocation(job);
    return activeJobs.stream()
        .filter(other -> other.getSpec().hasExport() && normalizeLocation(other).equals(location))
        .findFirst()
        .filter(first -> !first.getId().equals(job.getId()))
        .map(first -> "queued behind the export %s to the same location".formatted(first.getId()))
        .orElse(null);
  }

  private static String normalizeLocation(JobRecord export) {
    return (export.getSpec().getExport().getLocation() + "/").replaceAll("/(\\.?/)+", "/");
  }
}
