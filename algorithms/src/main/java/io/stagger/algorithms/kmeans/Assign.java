package io.stagger.algorithms.kmeans;

import io.stagger.api.ArgumentNames;
import io.stagger.api.JobParameters;
import io.stagger.api.exact.ExactRoundAlgorithm;
import io.stagger.api.exact.ExactRoundJob;
import io.stagger.api.points.PointDataset;
import java.util.Optional;
import java.util.Set;

/** The algorithm {@code assign}: the last round of {@link KMeans}, on given centroids. */
public final class Assign implements ExactRoundAlgorithm {
  @Override
  public String getName() {
    return "assign";
  }

  @Override
  public Optional<ArgumentNames> findArgumentNames() {
    return Optional.of(
        new ArgumentNames(Set.of("k", "metric", "distances"), Set.of("centroids"), Set.of()));
  }

  @Override
  public ExactRoundJob<?> createJob(JobParameters parameters, PointDataset dataset) {
    return KMeansJob.create(KMeansSettings.parseAssignment(parameters, dataset), dataset);
  }
}
