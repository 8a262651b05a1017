package io.stagger.algorithms.kmeans;

import io.stagger.api.ArgumentNames;
import io.stagger.api.JobParameters;
import io.stagger.api.exact.ExactRoundAlgorithm;
import io.stagger.api.exact.ExactRoundJob;
import io.stagger.api.points.PointDataset;
import java.util.Optional;
import java.util.Set;

/** The algorithm {@code kmeans}. docs/kmeans.md lists its parameters, outputs and limits. */
public final class KMeans implements ExactRoundAlgorithm {
  @Override
  public String getName() {
    return "kmeans";
  }

  @Override
  public Optional<ArgumentNames> findArgumentNames() {
    return Optional.of(
        new ArgumentNames(
            Set.of(
                "k", "max-rounds", "seed", "pruning", "metric", "distances", "sample-per-cluster"),
            Set.of("init"),
            Set.of()));
  }

  @Override
  public ExactRoundJob<?> createJob(JobParameters parameters, PointDataset dataset) {
    return KMeansJob.create(KMeansSettings.parse(parameters, dataset), dataset);
  }
}
