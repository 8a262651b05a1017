package io.stagger.worker.fixedpoint;

import io.stagger.api.graph.GraphBlockCodec;
import io.stagger.api.graph.GraphPartition;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.storage.BlockContent;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.dataset.GraphBlock;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.dataset.Version1Converter;
import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import io.stagger.worker.fixedpoint.kernel.Kernel;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.runtime.PartitionLoader;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.stage.StageBlocks;
import io.stagger.worker.stage.WarmStartCache;
import java.lang.foreign.Arena;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Loads partitions within the memory budget, with their initial or checkpointed values. */
final class PartitionStore {
  private final StageAssignment assignment;
  private final StageBlocks blocks;
  private final Map<BlockId, Object> jobCache;
  private final TaskExecutor executor;
  private final WarmStartCache warmStart;
  private final Kernel kernel;
  private final MemoryBudget budget;
  private final ValueTransfers transfers;
  private final PartitionLoader<GraphPartition> edgeLoader;
  private final Map<String, PartitionLoader<double[]>> valueLoaders = new TreeMap<>();
  private final Map<Integer, OwnedPartition> loadedPartitions = new TreeMap<>();
  private final Set<Integer> loadingPartitions = new HashSet<>();

  PartitionStore(
      StageAssignment assignment,
      StageBlocks blocks,
      Map<BlockId, Object> jobCache,
      TaskExecutor executor,
      Kernel kernel,
      MemoryBudget budget,
      ValueTransfers transfers) {
    this.assignment = assignment;
    this.blocks = blocks;
    this.jobCache = jobCache;
    this.executor = executor;
    this.kernel = kernel;
    this.budget = budget;
    this.transfers = transfers;
    warmStart = new WarmStartCache(jobCache);
    edgeLoader =
        new PartitionLoader<>(
            blocks,
            jobCache,
            executor,
            this::getEdgeBlock,
            GraphPartition.class,
            this::decodeEdges);
    assignment.getVertexValues().getEntriesList().stream()
        .collect(Collectors.groupingBy(ManifestEntry::getRole))
        .forEach((name, entries) ->
            valueLoaders.put(
                name,
                new PartitionLoader<>(
                    blocks,
                    jobCache,
                    executor,
                    partition -> findEntry(entries, partition).orElseThrow().getBlock(),
                    double[].class,
                    block -> block.decodeVerified(GraphBlockCodec::decodeVertexValues))));
  }

  private GraphPartition decodeEdges(BlockContent content) {
    StoredGraphMetadata graph =
        StoredGraphMetadata.decode(assignment.getSource().getMetadata().asReadOnlyByteBuffer());
    return content.decodeVerified(block ->
        block.get(GraphBlock.INT32, 0) == 1
            ? GraphBlockCodec.decodePartition(block)
            : Version1Converter.toGraphPartition(
                GraphBlock.openBlock(
                    block, graph, graph.findUnit(block.get(GraphBlock.INT64, 8)), Arena.ofAuto())));
  }

  private BlockRef getEdgeBlock(int partition) {
    return assignment.getSource().getEntries(partition).getBlock();
  }

  private static Optional<ManifestEntry> findEntry(List<ManifestEntry> entries, int partition) {
    return entries.stream()
        .filter(entry -> entry.getPartitionsList().contains(partition))
        .findAny();
  }

  int[] listHolders(int partition) {
    return edgeLoader.listHolders(partition);
  }

  /** Returns the partitions of which this worker is a holder. Import may still be sending them. */
  int[] listHeldPartitions() {
    return blocks.streamAssignedPartitions(this::getEdgeBlock).toArray();
  }

  boolean isLocal(int partition) {
    return edgeLoader.isLocal(partition);
  }

  long countAcceptablePartitions() {
    return budget.countAcceptablePartitions() - loadingPartitions.size();
  }

  @Nullable OwnedPartition findLoaded(int partition) {
    return loadedPartitions.get(partition);
  }

  /** Releases the loaded partitions that are not {@code isNeeded}. */
  void retainPartitions(IntPredicate isNeeded) {
    for (int partition : List.copyOf(loadedPartitions.keySet())) {
      if (!isNeeded.test(partition)) {
        loadedPartitions.remove(partition);
        edgeLoader.releasePartition(partition);
        budget.releasePartition(partition);
      }
    }
  }

  /** Does nothing, and never calls {@code onLoaded}, if {@code partition} is loaded or loading. */
  void loadPartition(int partition, Runnable onLoaded) {
    if (loadedPartitions.containsKey(partition) || !loadingPartitions.add(partition)) {
      return;
    }
    edgeLoader.loadPartition(
        partition,
        edges -> {
          edgeLoader.releasePartition(partition);
          if (budget.reservePartition(edges, assignment.getInitialOwners(partition))) {
            loadVertexValues(partition, () -> createResidentEdges(edges), onLoaded);
          } else {
            blocks.mapBlock(
                getEdgeBlock(partition),
                block -> {
                  // The leader learns from the cache that the file would outlive its deletion.
                  jobCache.put(getEdgeBlock(partition).getId(), block);
                  loadVertexValues(
                      partition,
                      () ->
                          new MappedEdges(block, content -> transformWeights(decodeEdges(content))),
                      onLoaded);
                });
          }
        });
  }

  private Supplier<GraphPartition> createResidentEdges(GraphPartition stored) {
    GraphPartition transformed = transformWeights(stored);
    return () -> transformed;
  }

  private GraphPartition transformWeights(GraphPartition stored) {
    double[] weights = stored.weights();
    return weights == null
        ? stored
        : new GraphPartition(
            stored.index(),
            stored.firstVertex(),
            stored.ids(),
            stored.outDegrees(),
            stored.remoteTargets(),
            stored.rowOffsets(),
            stored.sources(),
            kernel.getJob().transformWeights(stored, weights));
  }

  /** {@code edgeFactory} may call the job, so it runs on a compute thread. */
  private void loadVertexValues(
      int partition, Callable<Supplier<GraphPartition>> edgeFactory, Runnable onLoaded) {
    Map<String, double[]> vertexValues = new TreeMap<>();
    Runnable continueIfComplete =
        () -> {
          if (vertexValues.size() == valueLoaders.size()) {
            warmStart
                .removeValues(getEdgeBlock(partition).getId())
                .ifPresent(values -> vertexValues.put(InputListing.WARM_START, values));
            restorePartition(
                partition,
                () -> {
                  Supplier<GraphPartition> edges = edgeFactory.call();
                  return new OwnedPartition(
                      kernel.getJob(),
                      new ActivePartition(kernel, edges, vertexValues),
                      !(edges instanceof MappedEdges) && budget.allowsHistory(assignment));
                },
                onLoaded);
          }
        };
    continueIfComplete.run();
    valueLoaders.forEach((name, loader) ->
        loader.loadPartition(
            partition,
            values -> {
              loader.releasePartition(partition);
              vertexValues.put(name, values);
              continueIfComplete.run();
            }));
  }

  private void restorePartition(
      int partition, Callable<OwnedPartition> factory, Runnable onLoaded) {
    Consumer<Callable<OwnedPartition>> submit =
        task ->
            executor.submitTask(
                TaskExecutor.Priority.NORMAL,
                "load",
                task,
                loaded -> {
                  loadingPartitions.remove(partition);
                  loadedPartitions.put(partition, loaded);
                  onLoaded.run();
                });
    // Received values replace the attempt's first checkpoint, whose blocks later commits release.
    findEntry(assignment.getCheckpoint().getEntriesList(), partition)
        .filter(_ -> !transfers.hasValues(partition, 0))
        .ifPresentOrElse(
            entry ->
                blocks.mapBlock(
                    entry.getBlock(),
                    block ->
                        submit.accept(
                            block.verifyAfter(
                                block.getSegment(),
                                () -> {
                                  ResultPart part =
                                      ResultCodec.decode(block.getSegment())
                                          .get(entry.getPartitionsList().indexOf(partition));
                                  OwnedPartition loaded = factory.call();
                                  loaded
                                      .getState()
                                      .setValues(kernel.getJob().decodeResult(part.values()));
                                  return loaded;
                                }))),
            () -> submit.accept(factory));
  }
}
