package io.stagger.worker.fixedpoint;

import io.stagger.api.graph.GraphBlockCodec;
import io.stagger.api.graph.GraphPartition;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import io.stagger.worker.fixedpoint.kernel.Kernel;
import io.stagger.worker.fixedpoint.view.SpeedMeter;
import io.stagger.worker.stage.StageContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Builds partitions from the job cache or from blocks, and reads their checkpointed values. */
final class PartitionLoader {
  private static final int WORK_PER_ROW = 6;

  private final StageContext context;
  private final Kernel kernel;
  private final Map<Integer, int[]> holders = new HashMap<>();

  private final SpeedMeter meter = new SpeedMeter();
  private final IntList missingPartitions = new IntArrayList();
  private int runningBuildCount;
  private long meteredNanos;
  private long busyNanos;

  PartitionLoader(StageContext context, Kernel kernel) {
    this.context = context;
    this.kernel = kernel;
    context
        .getBlocks()
        .streamAssignedPartitions(this::getGraphBlock)
        .forEach(missingPartitions::add);
  }

  /** Returns the partitions of which this member is a holder, but which import has yet to send. */
  List<Integer> listMissingPartitions() {
    missingPartitions.removeIf(
        (int partition) -> context.getBlocks().isLocal(getGraphBlock(partition).getId()));
    return missingPartitions;
  }

  /** Returns the work per nanosecond in recent loads, or 0 if it is unknown. */
  float getSpeed() {
    return meter.getSpeed();
  }

  /** Returns the total time for which partitions were being built. */
  long getBusyNanos() {
    return busyNanos;
  }

  /** Returns the members that stored the edges of {@code partition} when the attempt started. */
  int[] listHolders(int partition) {
    return holders.computeIfAbsent(
        partition, _ -> context.getBlocks().listHolderMembers(getGraphBlock(partition)));
  }

  private BlockRef getGraphBlock(int partition) {
    return context.getAssignment().getSource().getEntries(partition).getBlock();
  }

  /** Loads {@code partition} with the job's initial values. */
  Cancellable loadPartition(int partition, Consumer<ActivePartition> onLoaded) {
    List<ManifestEntry> valueEntries =
        context.getAssignment().getVertexValues().getEntriesList().stream()
            .filter(entry -> entry.getPartitionsList().contains(partition))
            .toList();
    Load load = new Load(partition, onLoaded);
    load.readInputs(valueEntries);
    return () -> load.cancelled = true;
  }

  /** Reads one block of the attempt's checkpoint, and returns its values by partition. */
  Cancellable readCheckpoint(ManifestEntry entry, Consumer<Map<Integer, double[]>> onValues) {
    return context
        .getBlocks()
        .read(
            entry.getBlock(),
            block -> context.compute("restore", () -> decodeCheckpoint(entry, block), onValues));
  }

  private Map<Integer, double[]> decodeCheckpoint(ManifestEntry entry, MemorySegment block) {
    List<ResultPart> parts = ResultCodec.decode(block);
    Map<Integer, double[]> values = new TreeMap<>();
    for (int index = 0; index < parts.size(); index++) {
      values.put(
          entry.getPartitions(index), kernel.getJob().decodeResult(parts.get(index).values()));
    }
    return values;
  }

  private final class Load {
    private final int partition;
    private final Consumer<ActivePartition> onLoaded;
    private final Map<String, Supplier<double[]>> vertexValues = new TreeMap<>();
    private volatile boolean cancelled;
    private long work;

    Load(int partition, Consumer<ActivePartition> onLoaded) {
      this.partition = partition;
      this.onLoaded = onLoaded;
    }

    void readInputs(List<ManifestEntry> valueEntries) {
      if (valueEntries.isEmpty()) {
        readBlock(
            getGraphBlock(partition),
            GraphPartition.class,
            GraphBlockCodec::decodePartition,
            this::startBuild);
        return;
      }
      readBlock(
          valueEntries.getFirst().getBlock(),
          double[].class,
          GraphBlockCodec::decodeVertexValues,
          values -> {
            vertexValues.put(valueEntries.getFirst().getRole(), values);
            readInputs(valueEntries.subList(1, valueEntries.size()));
          });
    }

    /** Passes on a supplier that decodes the block, unless an earlier stage left it decoded. */
    private <T> void readBlock(
        BlockRef block,
        Class<T> type,
        Function<MemorySegment, T> decoder,
        Consumer<Supplier<T>> onAvailable) {
      Object cached = context.getJobCache().remove(block.getId());
      if (cached != null) {
        onAvailable.accept(() -> type.cast(cached));
      } else {
        context
            .getBlocks()
            .read(block, content -> onAvailable.accept(() -> decoder.apply(content)));
      }
    }

    private void startBuild(Supplier<GraphPartition> graph) {
      if (runningBuildCount++ == 0) {
        meteredNanos = context.getEventLoop().nanoTime();
      }
      context.compute("load", () -> buildPartition(graph), this::onBuilt);
    }

    private Optional<ActivePartition> buildPartition(Supplier<GraphPartition> graph) {
      if (cancelled) {
        return Optional.empty();
      }
      Map<String, double[]> values = new TreeMap<>();
      vertexValues.forEach((name, supplier) -> values.put(name, supplier.get()));
      GraphPartition edges = graph.get();
      work =
          edges.getEdgeCount()
              + (long) WORK_PER_ROW * (edges.getVertexCount() + edges.remoteTargets().length);
      return Optional.of(new ActivePartition(kernel, edges, values));
    }

    private void onBuilt(Optional<ActivePartition> built) {
      long elapsedNanos = context.getEventLoop().nanoTime() - meteredNanos;
      runningBuildCount--;
      meteredNanos += elapsedNanos;
      busyNanos += elapsedNanos;
      meter.recordWork(work, elapsedNanos);
      if (!cancelled) {
        onLoaded.accept(built.orElseThrow());
      }
    }
  }
}
