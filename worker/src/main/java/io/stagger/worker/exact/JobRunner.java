package io.stagger.worker.exact;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.ShardedRoundJob;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.Manifest;
import io.stagger.worker.exact.catchup.CatchUp;
import io.stagger.worker.exact.commit.RoundManifest;
import io.stagger.worker.exact.reduce.ReduceRouter;
import io.stagger.worker.exact.state.ModelSequence;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.exact.state.ThreadedLoop;
import io.stagger.worker.pointimport.PointLayout;
import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a job on one worker. It gets the first model, from the algorithm, from a checkpoint or, if
 * the worker has joined the attempt, from a peer. Then it starts the {@link RoundDriver}.
 */
final class JobRunner<M> implements FailureDetector.Listener {
  private final StageServices services;
  private final StageContext context;
  private final Topology topology;
  private final ShardedRoundJob<M> job;
  private final PointLayout points;
  private final ModelSequence<M> models;
  private final CatchUp<M> catchUp;
  private @Nullable RoundDriver<M> driver;

  JobRunner(StageServices services, ShardedRoundJob<M> job, PointLayout points) {
    this.services = services;
    this.job = job;
    this.points = points;
    context = services.context();
    topology = services.topology();
    models =
        new ModelSequence<>(
            services.executor(),
            new ThreadedLoop(services.executor().getThreadCount()),
            ReduceRouter.countShards(topology, context.getAssignment(), job.estimateSumBytes()),
            this::onState);
    catchUp =
        new CatchUp<>(
            job,
            topology,
            services.messenger(),
            services.detector(),
            services.executor(),
            context.getRandom(),
            models);
  }

  void start() {
    catchUp.start();
    services.detector().start(this);
    if (getBindingEpoch(topology.getLocalWorker()) > 0) {
      // The checkpoint of the assignment is outdated, and its blocks may be deleted.
      onTick();
    } else if (context.getAssignment().hasCheckpoint()) {
      loadCheckpoint(context.getAssignment().getCheckpoint());
    } else {
      models.addSnapshot(0, () -> RoundState.createFirst(job, 0, job.createInitialModel()));
    }
  }

  void applyPlacement(Placement previous, Placement current) {
    IntStream.of(current.listLostSlots(previous)).forEach(catchUp::onWorkerLost);
    if (driver != null) {
      driver.applyPlacement(previous, current);
    }
  }

  @Override
  public void onTick() {
    int bindingEpoch = getBindingEpoch(topology.getLocalWorker());
    if (driver != null) {
      driver.onTick();
    } else if (bindingEpoch > 0) {
      catchUp.onTick(true);
      if (!models.hasNextState()
          && IntStream.range(0, topology.getWorkerCount())
              .noneMatch(
                  worker -> topology.isLive(worker) && getBindingEpoch(worker) < bindingEpoch)) {
        context.restartStage("every worker that had the model was lost");
      }
    }
  }

  @Override
  public void onSuspicionChanged(int worker) {
    if (driver != null) {
      driver.onSuspicionChanged(worker);
    }
  }

  private int getBindingEpoch(int worker) {
    return topology.getPlacement().getBindingEpoch(worker);
  }

  private void loadCheckpoint(Manifest checkpoint) {
    int round = RoundManifest.parseRound(checkpoint);
    List<BlockRef> blocks = RoundManifest.listModelBlocks(checkpoint);
    Map<Integer, ByteBuffer> parts = new TreeMap<>();
    for (int offset = 0; offset < blocks.size(); offset++) {
      // Workers start at different parts, so that they do not all load one holder at a time.
      int index = (topology.getLocalWorker() + offset) % blocks.size();
      context
          .getBlocks()
          .read(
              blocks.get(index),
              content -> {
                parts.put(index, content.asByteBuffer());
                if (parts.size() == blocks.size()) {
                  models.addSnapshot(
                      round,
                      () ->
                          RoundState.createFirst(
                              job, round, job.decodeModelParts(List.copyOf(parts.values()))));
                }
              });
    }
  }

  private void onState(RoundState<M> state) {
    if (state.getPhase() == Phase.FINISHED) {
      context.cacheFinishedModel(() -> job.listModelParts(state.model()));
    }
    if (driver == null) {
      driver = new RoundDriver<>(services, points, models, catchUp, state);
      driver.start();
    } else {
      driver.onNextState(state);
    }
  }
}
