package io.stagger.api.exact;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultPart;
import java.util.ArrayList;
import java.util.List;

/** Runs a job on the calling thread, with the result that a cluster gives. Use it in unit tests. */
public final class SequentialRunner<M> {
  private final ExactRoundJob<M> job;
  private final List<PointPartition> partitions;
  private final List<PartitionMapper<M>> mappers;
  private RowTable total = new RowTable();
  private M model;

  public SequentialRunner(ExactRoundJob<M> job, List<PointPartition> partitions) {
    this.job = job;
    this.partitions = List.copyOf(partitions);
    mappers = new ArrayList<>(partitions.stream().map(job::createMapper).toList());
    model = job.createInitialModel();
  }

  public ModelStatus getStatus() {
    return job.getStatus(model);
  }

  /** Runs one round. The job must not be finished. */
  public void runRound() {
    boolean isInitialization = getStatus().phase() == Phase.INITIALIZATION;
    for (int index = 0; index < mappers.size(); index++) {
      PartitionMapper<M> mapper = mappers.get(index);
      mapper.map(model);
      mapper.combine(total);
      if (isInitialization && !mapper.hasCache()) {
        mappers.set(index, job.createMapper(partitions.get(index)));
      }
    }
    model = job.reduceGlobal(model, total);
    if (isInitialization) {
      total = new RowTable();
    }
  }

  /** Runs the remaining rounds. Returns the model's result parts, then those of each partition. */
  public List<ResultPart> runToCompletion() {
    while (getStatus().phase() != Phase.FINISHED) {
      runRound();
    }
    List<ResultPart> parts = new ArrayList<>(job.listResultParts(model));
    mappers.forEach(mapper -> parts.addAll(mapper.listResultParts()));
    return parts;
  }
}
