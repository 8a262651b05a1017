package io.stagger.worker.graphimport;

import io.stagger.formats.IdType;
import io.stagger.formats.edge.RowShape;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.graphimport.join.JoinPlan;
import io.stagger.worker.graphimport.join.ReadIdsPhase;
import io.stagger.worker.graphimport.join.ReadValuesPhase;
import io.stagger.worker.graphimport.join.StoreValuesPhase;
import io.stagger.worker.graphimport.reading.CheckedPhase;
import io.stagger.worker.graphimport.reading.RowFormat;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.input.SplitTable;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import io.stagger.worker.pipeline.proto.PartitionSlots;
import io.stagger.worker.stage.StageContext;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Joins files of {@code id value} rows to the units of a graph. Its manifest has one block for each
 * input and unit, with the input's name as the role.
 */
public final class VertexJoinStage extends PipelineStage {
  private final List<String> names;
  private final Manifest dataset;
  private final StoredGraphMetadata graph;
  private final BitSet allSlots = new BitSet();

  /** Outputs that exceed memory go to files in {@code spillDirectory}. */
  public VertexJoinStage(StageContext context, Path spillDirectory) {
    TreeMap<String, InputSpec> inputs =
        new TreeMap<>(context.getAssignment().getSpec().getVertexValuesMap());
    super(context, List.copyOf(inputs.values()), spillDirectory);
    names = List.copyOf(inputs.keySet());
    dataset = context.getAssignment().getSource();
    graph = StoredGraphMetadata.decode(dataset.getMetadata().asReadOnlyByteBuffer());
    allSlots.set(0, firstWorkers.size());
  }

  @Override
  ResourceEstimate estimateResources(InputListing listing) {
    return dataset.getEstimate();
  }

  @Override
  List<RowFormat> listFormats(InputListing listing) {
    IdType idType = graph.textIds() ? IdType.STRING : IdType.INTEGER;
    return IntStream.range(0, names.size())
        .mapToObj(
            index -> new RowFormat(RowShape.VERTEX_VALUE, idType, listing.getReadOptions(index)))
        .toList();
  }

  @Override
  CheckedPhase createFirstPhase(InputListing listing, List<SplitTable.Split> splits) {
    List<JoinPlan.Input> inputs =
        IntStream.range(0, names.size())
            .mapToObj(index -> {
              var options = listing.getReadOptions(index);
              // An unmatched id may be a misspelled vertex. Only a warm start cannot change the
              // result.
              return new JoinPlan.Input(
                  names.get(index),
                  options.ignoresUnmatchedIds() || names.get(index).equals(InputListing.WARM_START),
                  options.formatOption("ignore-unmatched", "true"));
            })
            .toList();
    long idBytes = (long) dataset.getSummary().getMetricsOrDefault("textIdBytes", 0);
    JoinPlan plan =
        new JoinPlan(
            graph,
            inputs,
            JoinPlan.chooseBucketCount(
                graph.getVertexCount(),
                idBytes + listing.estimateDecodedBytes(),
                countThreads(),
                computeTaskMemoryBytes()));
    return new CheckedPhase(
        new ReadValuesPhase(plan, splits.stream().map(SplitTable.Split::getInputIndex).toList()),
        listing,
        totals -> new ReadIdsPhase(plan, totals));
  }

  @Override
  public Optional<Source> findSource(Phase phase, int task) {
    if (phase instanceof ReadIdsPhase || phase instanceof StoreValuesPhase) {
      return Optional.of(
          new Source(
              topology.getPlacement().getOwner(task),
              allSlots,
              dataset.getEntries(task).getBlock().getLength()));
    }
    return super.findSource(phase, task);
  }

  @Override
  public void prepareTask(
      Phase phase, int task, Consumer<Function<TaskContext, byte[]>> onPrepared) {
    if (!(phase instanceof ReadIdsPhase)) {
      super.prepareTask(phase, task, onPrepared);
      return;
    }
    context
        .getBlocks()
        .mapBlock(
            dataset.getEntries(task).getBlock(),
            content ->
                onPrepared.accept(run ->
                    content.decodeVerified(
                        block -> phase.runTask(task, new SourceContext(run, null, block)))));
  }

  @Override
  public PartitionSlots planPartitions(Phase phase, long[] weights, int[] inputSlots) {
    PartitionSlots.Builder slots = PartitionSlots.newBuilder();
    for (int unit = 0; unit < weights.length; unit++) {
      slots
          .addHomes(topology.getPlacement().getHomeSlot(unit))
          .addStandbys(topology.getPlacement().getStandbySlot(unit));
    }
    return slots.build();
  }

  @Override
  public void onStepScheduled(Step step) {}

  @Override
  Manifest.Builder describeResult(Step.Completion completion, List<ManifestEntry> entries) {
    return Manifest.newBuilder()
        .addAllEntries(entries)
        .setPartitionCount(dataset.getPartitionCount())
        .setSummary(JobSummary.newBuilder().putAllMetrics(completion.metrics()));
  }
}
