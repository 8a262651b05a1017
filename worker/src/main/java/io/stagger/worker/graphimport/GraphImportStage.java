package io.stagger.worker.graphimport;

import com.google.protobuf.ByteString;
import io.stagger.api.StaggerException;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import io.stagger.storage.BlockClient;
import io.stagger.transport.grid.UnitMemory;
import io.stagger.transport.grid.UnitSlots;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.dataset.BuiltBlockCache;
import io.stagger.worker.dataset.IterationMemory;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.graphimport.ImportSettings.SplitKind;
import io.stagger.worker.graphimport.phases.GraphPipeline;
import io.stagger.worker.graphimport.proto.RowSummary;
import io.stagger.worker.graphimport.reading.CheckedPhase;
import io.stagger.worker.graphimport.reading.RowFormat;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.input.SplitTable;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.proto.PartitionSlots;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.TuningSwitches;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Imports edge files as the units of a graph, and asks the leader to admit its counted size. */
public final class GraphImportStage extends PipelineStage {
  /** Until its rows are counted, an import reserves no more than this for a byte of input. */
  private static final int MEMORY_PER_INPUT_BYTE = 2;

  /** The blocks of even the longest ids take this part of the input, with their replicas. */
  private static final int INPUT_BYTES_PER_STORED_BYTE = 32;

  private final JobSpec spec;
  private final List<SplitKind> kinds = new ArrayList<>(List.of(SplitKind.EDGES));
  private boolean hasCommittedEstimate;

  /** Outputs that exceed memory go to files in {@code spillDirectory}. */
  public GraphImportStage(StageContext context, Path spillDirectory) {
    super(context, listInputs(context.getAssignment().getSpec()), spillDirectory);
    spec = context.getAssignment().getSpec();
    if (spec.hasVertexList()) {
      kinds.add(SplitKind.VERTICES);
    }
    if (spec.containsVertexValues(InputListing.WARM_START)) {
      kinds.add(SplitKind.ORDER_HINTS);
    }
  }

  private static List<InputSpec> listInputs(JobSpec spec) {
    List<InputSpec> inputs = new ArrayList<>(List.of(spec.getInput()));
    if (spec.hasVertexList()) {
      inputs.add(spec.getVertexList());
    }
    if (spec.containsVertexValues(InputListing.WARM_START)) {
      inputs.add(spec.getVertexValuesOrThrow(InputListing.WARM_START));
    }
    return inputs;
  }

  /** The import itself fits in any memory, so its reservation only keeps other jobs out of it. */
  @Override
  ResourceEstimate estimateResources(InputListing listing) {
    long maxBytes = (long) (MEMORY_FRACTION * findMinMemoryBytes() * firstWorkers.size());
    return ResourceEstimate.newBuilder()
        .setPreferredMemoryBytes(
            Math.min(maxBytes, MEMORY_PER_INPUT_BYTE * listing.estimateDecodedBytes()))
        .setDiskBytes(listing.estimateDecodedBytes() / INPUT_BYTES_PER_STORED_BYTE)
        .build();
  }

  @Override
  List<RowFormat> listFormats(InputListing listing) {
    RowShape edgeShape = parseOptions().weighted() ? RowShape.WEIGHTED_EDGE : RowShape.EDGE;
    return IntStream.range(0, kinds.size())
        .mapToObj(index ->
            new RowFormat(
                switch (kinds.get(index)) {
                  case EDGES -> edgeShape;
                  case VERTICES -> RowShape.VERTEX;
                  case ORDER_HINTS -> RowShape.VERTEX_VALUE;
                },
                listing.getIdType(),
                listing.getReadOptions(index)))
        .toList();
  }

  @Override
  CheckedPhase createFirstPhase(InputListing listing, List<SplitTable.Split> splits) {
    Phase phase =
        GraphPipeline.createFirstPhase(
            new ImportSettings(
                splits.stream()
                    .map(split ->
                        new ImportSettings.Split(
                            kinds.get(split.getInputIndex()), split.getByteCount()))
                    .toList(),
                listing.getIdType() == IdType.STRING,
                parseOptions().weighted(),
                parseOptions().undirected(),
                firstWorkers.size(),
                countThreads(),
                findMinMemoryBytes(),
                computeTaskMemoryBytes(),
                BlockClient.MAX_BLOCK_BYTES,
                context.getAssignment().getSpec().getMinPartitionCount(),
                TuningSwitches.parse(spec)));
    return new CheckedPhase(
        phase, listing, totals -> phase.planNextStep(totals.getContent().toByteArray()));
  }

  @Override
  public PartitionSlots planPartitions(Phase phase, long[] weights, int[] inputSlots) {
    long memoryBytes = estimateIteration(phase.getMetrics()).getMemoryBytes();
    UnitSlots slots = context.planUnits(weights, inputSlots, memoryBytes);
    PartitionSlots.Builder planned = PartitionSlots.newBuilder();
    IntStream.of(slots.homes()).forEach(planned::addHomes);
    IntStream.of(slots.standbys()).forEach(planned::addStandbys);
    return planned.build();
  }

  @Override
  public void onBlockWritten(BlockId id, MemorySegment content, int homeSlot) {
    if (homeSlot == topology.getLocalWorker()) {
      new BuiltBlockCache(context.getJobCache(), topology.getWorker(homeSlot).getMemoryBytes())
          .addBlock(id, content);
    }
  }

  /** The leader then refuses a graph that is too large without waiting for its blocks. */
  @Override
  public void onStepScheduled(Step step) {
    ResourceEstimate estimate = estimateIteration(step.getMetrics());
    if (hasCommittedEstimate || estimate.getMemoryBytes() <= findMinMemoryBytes()) {
      return;
    }
    hasCommittedEstimate = true;
    context.fetchLastCommit(last -> {
      Manifest listed = last.checkpoint();
      if (listed != null && last.nextSequence() == 1) {
        context.commit(
            CommitKind.COMMIT_KIND_CHECKPOINT,
            listed.toBuilder()
                .setSequence(1)
                .setEstimate(
                    listed.getEstimate().toBuilder().setMemoryBytes(estimate.getMemoryBytes()))
                .build(),
            _ -> {});
      }
    });
  }

  @Override
  Manifest.Builder describeResult(Step.Completion completion, List<ManifestEntry> entries) {
    long vertexCount = getCount(completion.metrics(), "vertexCount");
    if (vertexCount == 0) {
      throw StaggerException.invalidInput(
          "input %s contains no edges".formatted(spec.getInput().getLocation()));
    }
    Objects.requireNonNull(getListing().getReadOptions(0).schema())
        .head()
        .checkDeclaredSize(vertexCount, spec.hasVertexList());
    RowSummary rows = CheckedPhase.decodeSummary(node.getFirstResult().toByteArray());
    JobSummary.Builder summary =
        JobSummary.newBuilder()
            .putAllMetrics(completion.metrics())
            .putMetrics("inputRowCount", (double) rows.getRowCountsOrDefault(0, 0));
    if (rows.getBadRowCount() > 0) {
      summary.putMetrics("badRowCount", (double) rows.getBadRowCount());
    }
    StoredGraphMetadata graph = StoredGraphMetadata.decode(ByteBuffer.wrap(completion.metadata()));
    ResourceEstimate estimate = estimateIteration(completion.metrics());
    long[] rowBytes =
        UnitMemory.divideBytes(
            estimate.getMemoryBytes() - IterationMemory.estimateHeapBytes(vertexCount, 0),
            completion.rowWorkByUnit());
    Manifest.Builder manifest =
        Manifest.newBuilder()
            .setMetadata(ByteString.copyFrom(completion.metadata()))
            .setPartitionCount(graph.getUnitCount())
            .setSummary(summary);
    boolean hasHeapRegions =
        firstWorkers.stream()
            .anyMatch(worker ->
                IterationMemory.hasHeapRegions(worker.getMemoryBytes(), worker.getThreadCount()));
    long totalRegionBytes = 0;
    for (ManifestEntry entry : entries) {
      int unit = entry.getPartitions(0);
      int unitVertexCount = graph.getUnitVertexCount(unit);
      long regionBytes = hasHeapRegions ? IterationMemory.estimateRegionBytes(unitVertexCount) : 0;
      totalRegionBytes += regionBytes;
      manifest.addEntries(
          entry.toBuilder()
              .setVertexCount(unitVertexCount)
              .setMemoryBytes(
                  IterationMemory.estimateHeapBytes(unitVertexCount, 0)
                      + regionBytes
                      + rowBytes[unit]));
    }
    return manifest.setEstimate(
        estimate.toBuilder()
            .setMemoryBytes(estimate.getMemoryBytes() + totalRegionBytes)
            .setPreferredMemoryBytes(estimate.getPreferredMemoryBytes() + totalRegionBytes));
  }

  /** Edges need no memory, but are swept faster from it. */
  private ResourceEstimate estimateIteration(Map<String, Double> metrics) {
    long vertexCount = getCount(metrics, "vertexCount");
    long farRowCount = getCount(metrics, "farRowCount");
    long relayBytes =
        IterationMemory.estimateRelayBytes(
            farRowCount, context.getAssignment().getGrid().getGroupSizesCount());
    return ResourceEstimate.newBuilder()
        .setMemoryBytes(relayBytes + IterationMemory.estimateHeapBytes(vertexCount, farRowCount))
        .setPreferredMemoryBytes(
            relayBytes
                + IterationMemory.estimateBytes(
                    vertexCount,
                    getCount(metrics, "edgeCount"),
                    farRowCount,
                    parseOptions().weighted()))
        .build();
  }

  private ReadOptions parseOptions() {
    return ReadOptions.parse(spec.getInput().getOptionsMap());
  }

  private long findMinMemoryBytes() {
    return firstWorkers.stream().mapToLong(WorkerInfo::getMemoryBytes).min().orElseThrow();
  }

  private static long getCount(Map<String, Double> metrics, String name) {
    return metrics.getOrDefault(name, 0.0).longValue();
  }
}
