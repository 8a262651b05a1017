package io.stagger.api.exact;

import io.stagger.api.Algorithm;
import io.stagger.api.JobParameters;
import io.stagger.api.points.PointDataset;

/** An algorithm on points whose result equals that of a synchronous run, bit for bit. */
public interface ExactRoundAlgorithm extends Algorithm {
  /**
   * Creates this worker's instance of a job, on a compute thread.
   *
   * @throws io.stagger.api.StaggerException if {@code parameters} are invalid for {@code dataset}
   */
  ExactRoundJob<?> createJob(JobParameters parameters, PointDataset dataset);
}
