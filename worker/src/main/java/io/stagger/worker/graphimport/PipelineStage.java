package io.stagger.worker.graphimport;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.graphimport.proto.RowSummary;
import io.stagger.worker.graphimport.reading.CheckedPhase;
import io.stagger.worker.graphimport.reading.RowFormat;
import io.stagger.worker.graphimport.reading.SplitReader;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.input.InputSplit;
import io.stagger.worker.input.InputStage;
import io.stagger.worker.input.SplitTable;
import io.stagger.worker.input.proto.FileRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import io.stagger.worker.pipeline.runtime.PipelineHost;
import io.stagger.worker.pipeline.runtime.PipelineNode;
import io.stagger.worker.pipeline.spill.OutputStore;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.StageLinks;
import io.stagger.worker.stage.TuningSwitches;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A stage that lists its input files, and runs a pipeline whose first phase reads them. */
abstract class PipelineStage extends InputStage implements PipelineHost {
  // The fractions of a worker's memory. There are three kinds of buffer.
  private static final double OUTPUT_FRACTION = 0.25;
  private static final double BUFFER_FRACTION = 0.08;
  private static final double TASK_FRACTION = 0.3;
  static final double MEMORY_FRACTION = OUTPUT_FRACTION + 3 * BUFFER_FRACTION + TASK_FRACTION;

  /** Smaller tasks would need more memory for their results than they save. */
  private static final long MIN_TASK_BYTES = 1 << 20;

  /** With less input for each pair of workers, messages cost more than a relay's second copy. */
  private static final long MIN_INPUT_BYTES_PER_DIRECT_LINK = 2 << 20;

  private record Plan(SplitTable splits, List<RowFormat> formats, CheckedPhase firstPhase) {}

  final PipelineNode node;
  final List<WorkerInfo> firstWorkers;
  private @Nullable Plan plan;

  PipelineStage(StageContext context, List<InputSpec> inputs, Path spillDirectory) {
    super(context, inputs);
    firstWorkers = context.getAssignment().getMembersList();
    long memoryBytes = topology.getWorker(topology.getLocalWorker()).getMemoryBytes();
    OutputStore store = new OutputStore(spillDirectory, (long) (OUTPUT_FRACTION * memoryBytes));
    context.closeAfterAttempt(store);
    node =
        new PipelineNode(
            new PipelineNode.Services(
                context.getEventLoop(),
                topology,
                messenger,
                detector,
                executor,
                context.getBlocks(),
                context,
                context),
            this,
            store,
            (long) (BUFFER_FRACTION * memoryBytes));
  }

  /** Runs on any thread. */
  abstract ResourceEstimate estimateResources(InputListing listing);

  /** Returns the format of each input. Runs on any thread. */
  abstract List<RowFormat> listFormats(InputListing listing);

  /** Runs on any thread. */
  abstract CheckedPhase createFirstPhase(InputListing listing, List<SplitTable.Split> splits);

  /** Returns the final manifest without its sequence. {@code entries} are ordered by unit. */
  abstract Manifest.Builder describeResult(Step.Completion completion, List<ManifestEntry> entries);

  final InputListing getListing() {
    return Objects.requireNonNull(plan).firstPhase.listing();
  }

  /** Returns the heap that a task may use on each of the first workers. */
  final long computeTaskMemoryBytes() {
    return firstWorkers.stream()
        .mapToLong(worker ->
            (long) (TASK_FRACTION * worker.getMemoryBytes() / Math.max(1, worker.getThreadCount())))
        .map(byteCount -> Math.max(MIN_TASK_BYTES, byteCount))
        .min()
        .orElseThrow();
  }

  final int countThreads() {
    return firstWorkers.stream().mapToInt(worker -> Math.max(1, worker.getThreadCount())).sum();
  }

  @Override
  public final void start() {
    if (!context.getAssignment().hasGrid()) {
      context.restartStage("an earlier release has started the attempt");
      return;
    }
    chooseRoutes(/* inputBytes= */ 0);
    listInputs(this::estimateResources, this::onListed);
    node.start();
  }

  @Override
  public final void close() {
    node.close();
  }

  @Override
  protected final void applyPlacement(Placement previous, Placement current) {
    IntStream.of(current.listLostSlots(previous)).forEach(input::onWorkerLost);
    if (plan != null) {
      plan.splits.updateReaders(current);
    }
    node.applyPlacement(previous, current);
  }

  @Override
  public final ByteString getSetup() {
    return UnsafeByteOperations.unsafeWrap(input.getEncodedListing());
  }

  @Override
  public final void applySetup(ByteString setup) {
    input.applyListing(setup.asReadOnlyByteBuffer());
  }

  @Override
  public Optional<Source> findSource(Phase phase, int task) {
    if (!(phase instanceof CheckedPhase)) {
      return Optional.empty();
    }
    SplitTable splits = Objects.requireNonNull(plan).splits;
    SplitTable.Split split = splits.getSplits().get(task);
    return Optional.of(
        new Source(
            split.slot(),
            splits.findReaders(split, topology.getPlacement()),
            split.getByteCount()));
  }

  @Override
  public void prepareTask(
      Phase phase, int task, Consumer<Function<TaskContext, byte[]>> onPrepared) {
    if (!(phase instanceof CheckedPhase)) {
      onPrepared.accept(run -> phase.runTask(task, run));
      return;
    }
    SplitTable.Split split = Objects.requireNonNull(plan).splits.getSplits().get(task);
    RowFormat format = plan.formats.get(split.getInputIndex());
    List<InputSplit> ranges = new ArrayList<>();
    resolveRanges(
        split.ranges(),
        ranges,
        () ->
            onPrepared.accept(run -> {
              try (SplitReader reader = new SplitReader(ranges, format)) {
                return reader.encodeSummary(
                    phase.runTask(task, new SourceContext(run, reader, null)));
              }
            }));
  }

  @Override
  public final void commitBlocks(
      Step.Completion completion, List<ManifestEntry> blocks, Runnable onRejected) {
    List<ManifestEntry> entries = new ArrayList<>(blocks);
    entries.sort(
        Comparator.comparingInt((ManifestEntry entry) -> entry.getPartitions(0))
            .thenComparing(ManifestEntry::getRole));
    RowSummary rows = CheckedPhase.decodeSummary(node.getFirstResult().toByteArray());
    context.commit(
        CommitKind.COMMIT_KIND_FINAL,
        describeResult(completion, entries)
            .mergeSummary(getListing().describeChecksums(rows.getChecksumsMap()))
            .setSequence(PipelineNode.FINAL_SEQUENCE)
            .build(),
        isCommitted -> {
          if (!isCommitted) {
            onRejected.run();
          }
        });
  }

  private void chooseRoutes(long inputBytes) {
    int workerCount = firstWorkers.size();
    boolean prefersDirectRoutes =
        workerCount < StageLinks.MIN_RELAYING_WORKER_COUNT
            || inputBytes / workerCount / workerCount >= MIN_INPUT_BYTES_PER_DIRECT_LINK;
    node.setUsesRelays(
        !TuningSwitches.parse(context.getAssignment().getSpec())
            .getBoolean("direct-routes", prefersDirectRoutes));
  }

  private void onListed(InputListing listing) {
    chooseRoutes(listing.estimateDecodedBytes());
    executor.submitTask(
        TaskExecutor.Priority.NORMAL,
        "plan phase",
        () -> {
          SplitTable splits = new SplitTable(listing, firstWorkers);
          return new Plan(
              splits, listFormats(listing), createFirstPhase(listing, splits.getSplits()));
        },
        planned -> {
          plan = planned;
          node.startPipeline(planned.firstPhase);
        });
  }

  private void resolveRanges(
      List<FileRange> ranges, List<InputSplit> resolved, Runnable onResolved) {
    if (resolved.size() == ranges.size()) {
      onResolved.run();
    } else {
      input.resolveRange(
          ranges.get(resolved.size()),
          range -> {
            resolved.add(range);
            resolveRanges(ranges, resolved, onResolved);
          });
    }
  }
}
