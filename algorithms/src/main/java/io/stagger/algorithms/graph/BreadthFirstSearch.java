package io.stagger.algorithms.graph;

import io.stagger.api.ArgumentNames;
import io.stagger.api.JobParameters;
import io.stagger.api.fixedpoint.LargeGraphAlgorithm;
import io.stagger.api.fixedpoint.LargeGraphJob;
import io.stagger.api.fixedpoint.LargeGraphSummary;
import io.stagger.api.result.ResultValues;
import java.util.Arrays;
import java.util.Optional;

/** Hop counts from the parameter {@code source}. An unreachable vertex gets 2^63 - 1. */
public final class BreadthFirstSearch implements LargeGraphAlgorithm {
  @Override
  public String getName() {
    return "bfs";
  }

  @Override
  public Optional<ArgumentNames> findArgumentNames() {
    return Optional.of(ArgumentNames.ofParameters("source"));
  }

  @Override
  public LargeGraphJob createJob(JobParameters parameters, LargeGraphSummary graph) {
    return new DistanceJob(parameters, /* weighted= */ false) {
      @Override
      public String getResultName() {
        return "depths";
      }

      @Override
      public ResultValues encodeResult(double[] values) {
        return ResultValues.of(Arrays.stream(values).mapToLong(depth -> (long) depth).toArray());
      }

      @Override
      public double[] decodeResult(ResultValues result) {
        return Arrays.stream(result.toLongArray())
            .mapToDouble(depth -> depth == Long.MAX_VALUE ? getIdentity() : (double) depth)
            .toArray();
      }
    };
  }
}
