package io.stagger.worker.pipeline.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stagger.transport.grid.UnitSlots;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.pipeline.LocalPipeline;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import io.stagger.worker.pipeline.proto.PartitionSlots;
import io.stagger.worker.pipeline.spill.OutputStore;
import io.stagger.worker.runtime.RuntimeStage;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageBlocks;
import io.stagger.worker.stage.StageContext;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Runs a chain of phases on simulated workers, and records each run of a task. */
final class PipelineScenario implements AutoCloseable {
  static final Duration TASK_DURATION = Duration.ofMillis(100);

  record Run(int phase, int task, int slot) {}

  final StageHarness harness;
  final List<Run> runs = new ArrayList<>();
  final Map<Integer, OutputStore> storesBySlot = new HashMap<>();

  /** The slots that can run each task of the first phase. */
  IntFunction<BitSet> readers;

  IntFunction<OutputStore> storeFactory;
  long bufferBytes = 1 << 20;
  boolean usesRelays;
  IntUnaryOperator preferredReader = task -> readers.apply(task).nextSetBit(0);

  /** A worker sends one copy of a block at a time, for this duration times its link's slowdown. */
  Duration blockSendDuration = Duration.ZERO;

  final Map<Integer, Integer> linkSlowdowns = new HashMap<>();
  private final Phase firstPhase;
  private final List<OutputStore> stores = new ArrayList<>();
  private long startNanos;

  PipelineScenario(long seed, int workerCount, int threadCount, int phaseCount, int taskCount) {
    this(seed, workerCount, threadCount, new HashPhase(0, phaseCount, taskCount, seed));
  }

  PipelineScenario(long seed, int workerCount, int threadCount, Phase firstPhase) {
    harness = new StageHarness(seed, workerCount, threadCount, 1);
    harness.useGrid(32);
    harness.setTaskDuration(
        name -> name.startsWith("phase") ? TASK_DURATION : Duration.ofNanos(100_000));
    this.firstPhase = firstPhase;
    storeFactory = _ -> new OutputStore(Path.of("unused"), Long.MAX_VALUE);
  }

  void startPipeline() {
    startNanos = harness.getSimulator().nanoTime();
    harness.startAttempt(
        StageAssignment.newBuilder().setKind(StageKind.STAGE_KIND_IMPORT), HashStage::new);
  }

  void runUntilPhase(int phase) {
    harness.runUntil(() -> !runs.isEmpty() && runs.getLast().phase >= phase);
  }

  void runFor(Duration duration) {
    long endNanos = harness.getSimulator().nanoTime() + duration.toNanos();
    harness.runUntil(() -> harness.isFinished() || harness.getSimulator().nanoTime() >= endNanos);
  }

  /** Compares the committed blocks with those of a local run, and returns the simulated time. */
  Duration verifyResult() {
    Manifest manifest = harness.awaitFinalCommit();
    LocalPipeline local = new LocalPipeline(_ -> _ -> false, false);
    assertThat(manifest.getMetadata().toByteArray())
        .isEqualTo(local.runPipeline(firstPhase).metadata());
    assertThat(
            manifest.getEntriesList().stream()
                .sorted(Comparator.comparingInt(entry -> entry.getPartitions(0)))
                .map(entry -> harness.readBlock(entry.getBlock()).asByteBuffer()))
        .containsExactlyElementsOf(
            local.listBlocks(HashPhase.ROLE).stream().map(MemorySegment::asByteBuffer).toList());
    return getAge();
  }

  Duration getAge() {
    return Duration.ofNanos(harness.getSimulator().nanoTime() - startNanos);
  }

  static int parsePhaseIndex(String name) {
    return Integer.parseInt(name.substring("phase ".length()));
  }

  @Override
  public void close() throws IOException {
    for (OutputStore store : stores) {
      store.close();
    }
  }

  private final class HashStage extends RuntimeStage implements PipelineHost {
    private final PipelineNode node;
    private long sendEndNanos;

    HashStage(StageContext context) {
      super(context);
      OutputStore store = storeFactory.apply(context.getWorkerIndex());
      stores.add(store);
      storesBySlot.put(context.getWorkerIndex(), store);
      node =
          new PipelineNode(
              new PipelineNode.Services(
                  context.getEventLoop(),
                  topology,
                  messenger,
                  detector,
                  executor,
                  delayWrites(context),
                  context,
                  context),
              this,
              store,
              bufferBytes);
    }

    private StageBlocks delayWrites(StageContext context) {
      StageBlocks blocks = context.getBlocks();
      InvocationHandler handler =
          (_, method, arguments) -> {
            if (!method.getName().equals("write") || blockSendDuration.isZero()) {
              return method.invoke(blocks, arguments);
            }
            int self = context.getWorkerIndex();
            int copyCount =
                IntStream.of((int[]) arguments[2]).anyMatch(slot -> slot == self) ? 1 : 2;
            long nowNanos = context.getEventLoop().nanoTime();
            sendEndNanos =
                Math.max(sendEndNanos, nowNanos)
                    + blockSendDuration.toNanos() * copyCount * linkSlowdowns.getOrDefault(self, 1);
            Runnable write = new FutureTask<>(() -> method.invoke(blocks, arguments));
            return context
                .getEventLoop()
                .schedule(Duration.ofNanos(sendEndNanos - nowNanos), write);
          };
      return (StageBlocks)
          Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {StageBlocks.class}, handler);
    }

    @Override
    public void start() {
      node.setUsesRelays(usesRelays);
      node.start();
      if (topology.getPlacement().getBindingEpoch(topology.getLocalWorker()) == 0) {
        node.startPipeline(firstPhase);
      }
    }

    @Override
    protected void applyPlacement(Placement previous, Placement current) {
      node.applyPlacement(previous, current);
    }

    @Override
    public Optional<Source> findSource(Phase phase, int task) {
      return readers == null || !phase.equals(firstPhase)
          ? Optional.empty()
          : Optional.of(new Source(preferredReader.applyAsInt(task), readers.apply(task), 1));
    }

    @Override
    public void prepareTask(
        Phase phase, int task, Consumer<Function<TaskContext, byte[]>> onPrepared) {
      runs.add(new Run(parsePhaseIndex(phase.getName()), task, topology.getLocalWorker()));
      onPrepared.accept(run -> phase.runTask(task, run));
    }

    @Override
    public ByteString getSetup() {
      return ByteString.EMPTY;
    }

    @Override
    public void applySetup(ByteString setup) {
      node.startPipeline(firstPhase);
    }

    @Override
    public PartitionSlots planPartitions(Phase phase, long[] weights, int[] inputSlots) {
      UnitSlots slots = context.planUnits(weights, inputSlots, 0);
      return PartitionSlots.newBuilder()
          .addAllHomes(IntStream.of(slots.homes()).boxed().toList())
          .addAllStandbys(IntStream.of(slots.standbys()).boxed().toList())
          .build();
    }

    @Override
    public void onStepScheduled(Step step) {}

    @Override
    public void commitBlocks(
        Step.Completion completion, List<ManifestEntry> blocks, Runnable onRejected) {
      context.commit(
          CommitKind.COMMIT_KIND_FINAL,
          Manifest.newBuilder()
              .setSequence(PipelineNode.FINAL_SEQUENCE)
              .setMetadata(ByteString.copyFrom(completion.metadata()))
              .addAllEntries(blocks)
              .build(),
          isCommitted -> {
            if (!isCommitted) {
              onRejected.run();
            }
          });
    }
  }
}
