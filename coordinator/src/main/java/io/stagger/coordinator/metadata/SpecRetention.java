package io.stagger.coordinator.metadata;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.util.Comparator;
import java.util.List;

/** Bounds the size of the stored job specifications, which every heap and snapshot holds. */
final class SpecRetention {
  /** The limits on the number of records bound the specifications up to this size. */
  private static final int SMALL_SPEC_BYTES = 16 << 10;

  private static final long MAX_LARGE_SPEC_BYTES = 64 << 20;

  private SpecRetention() {}

  /** Refuses {@code spec} if it is large and does not fit beside the stored large ones. */
  static void checkSpecFits(JobTable jobs, JobSpec spec) {
    int specBytes = spec.getSerializedSize();
    if (specBytes <= SMALL_SPEC_BYTES) {
      return;
    }
    List<JobRecord> largeJobs =
        jobs.listJobs().stream()
            .filter(job -> getSpecBytes(job) > SMALL_SPEC_BYTES)
            .sorted(Comparator.comparingInt(SpecRetention::getSpecBytes).reversed())
            .toList();
    long storedBytes = largeJobs.stream().mapToLong(SpecRetention::getSpecBytes).sum();
    if (storedBytes + specBytes > MAX_LARGE_SPEC_BYTES) {
      throw new StaggerException(
          ErrorCode.REFUSED,
          ("the submission has %d bytes, and stored submissions above %d bytes use %d of %d;"
                  + " `job delete` frees them, and the largest are %s")
              .formatted(
                  specBytes,
                  SMALL_SPEC_BYTES,
                  storedBytes,
                  MAX_LARGE_SPEC_BYTES,
                  largeJobs.stream().limit(3).map(JobRecord::getId).toList()));
    }
  }

  /** Returns the specification of an ended job, whose uploaded blocks are deleted. */
  static JobSpec omitUploadedFiles(JobSpec spec) {
    JobSpec.Builder ended = spec.toBuilder();
    if (spec.hasInput()) {
      ended.setInput(clearFiles(spec.getInput()));
    }
    if (spec.hasVertexList()) {
      ended.setVertexList(clearFiles(spec.getVertexList()));
    }
    spec.getVertexValuesMap()
        .forEach((name, input) -> ended.putVertexValues(name, clearFiles(input)));
    return ended.build();
  }

  private static InputSpec clearFiles(InputSpec input) {
    return input.toBuilder().clearUploadedFiles().build();
  }

  private static int getSpecBytes(JobRecord job) {
    return job.getSpec().getSerializedSize();
  }
}
