package io.stagger.worker.export;

import io.stagger.api.exact.ModelPart;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.formats.output.ResultWriter;
import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.export.proto.ExportMessage;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageBlocks;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each machine the whole array that a client reads for a warm start. A worker that still has
 * the finished model writes the array from memory. For the others, one <em>relay</em> in each group
 * reads a block of the model and serves its centroids. So a holder sends a block once for each
 * group, and every worker forwards about one copy of the array.
 */
final class CentroidBroadcast {
  static final String ARRAY_NAME = "centroids";

  private static final int MAX_RUNNING_READ_COUNT = 8;

  private final Channel<ExportMessage> channel;
  private final StageBlocks blocks;
  private final TaskExecutor executor;
  private final List<BlockRef> modelBlocks;
  private final int[] group;
  private final int column;

  // As a relay, by block index: the encoded centroids, and the workers that wait for them.
  private final Map<Integer, ByteBuffer> relayedSlices = new HashMap<>();
  private final Map<Integer, List<Integer>> waitingWorkers = new HashMap<>();

  private @Nullable Download download;

  CentroidBroadcast(
      Topology topology,
      Channel<ExportMessage> channel,
      StageBlocks blocks,
      TaskExecutor executor,
      List<BlockRef> modelBlocks) {
    this.channel = channel;
    this.blocks = blocks;
    this.executor = executor;
    this.modelBlocks = modelBlocks;
    group = topology.listGroupWorkers(topology.getGroup(topology.getLocalWorker()));
    column = topology.getColumn(topology.getLocalWorker());
  }

  /**
   * Once {@code writer} is finished, {@code onDurable} gets whether the model has centroids.
   *
   * @param localModel the parts from which the model's blocks were written, or none
   */
  void writeCentroids(
      ResultWriter writer, List<ModelPart> localModel, Consumer<Boolean> onDurable) {
    if (localModel.isEmpty()) {
      download = new Download(writer, onDurable);
      download.startReads();
    } else {
      executor.runBlocking(() -> writeLocalModel(writer, localModel), onDurable);
    }
  }

  private static boolean writeLocalModel(ResultWriter writer, List<ModelPart> model) {
    boolean hasCentroids = false;
    for (ModelPart part : model) {
      // The writer needs values in byte buffers.
      List<ResultPart> slices = ResultCodec.decode(encodeCentroids(part.listResultParts()));
      writer.writeArraySlices(slices);
      hasCentroids |= !slices.isEmpty();
    }
    writer.finish();
    return hasCentroids;
  }

  void onRequest(int sender, int blockIndex) {
    ByteBuffer slices = relayedSlices.get(blockIndex);
    if (slices != null) {
      channel.send(sender, createMessage(ExportMessage.Kind.KIND_CENTROIDS, blockIndex), slices);
      return;
    }
    List<Integer> waiting = waitingWorkers.computeIfAbsent(blockIndex, _ -> new ArrayList<>());
    waiting.add(sender);
    if (waiting.size() > 1) {
      return;
    }
    blocks.read(
        modelBlocks.get(blockIndex),
        block ->
            executor.submitTask(
                TaskExecutor.Priority.NORMAL,
                "select centroids",
                () -> encodeCentroids(ResultCodec.decode(block)).asByteBuffer(),
                selected -> {
                  relayedSlices.put(blockIndex, selected);
                  waiting.forEach(worker -> onRequest(worker, blockIndex));
                }));
  }

  void onCentroids(ByteBuffer slices) {
    Objects.requireNonNull(download).writeSlices(slices);
  }

  private static MemorySegment encodeCentroids(List<ResultPart> parts) {
    return ResultCodec.encode(
        parts.stream()
            .filter(part -> part instanceof ResultPart.ArraySlice && part.name().equals(ARRAY_NAME))
            .toList());
  }

  private static ExportMessage createMessage(ExportMessage.Kind kind, int blockIndex) {
    return ExportMessage.newBuilder().setKind(kind).setTask(blockIndex).build();
  }

  private final class Download {
    private final ResultWriter writer;
    private final Consumer<Boolean> onDurable;
    private int requestedCount;
    private int writtenCount;
    private boolean hasCentroids;

    Download(ResultWriter writer, Consumer<Boolean> onDurable) {
      this.writer = writer;
      this.onDurable = onDurable;
    }

    void startReads() {
      while (requestedCount < Math.min(modelBlocks.size(), writtenCount + MAX_RUNNING_READ_COUNT)) {
        // Workers start at different relays, so that they do not all load one link at a time.
        int blockIndex = (column + requestedCount++) % modelBlocks.size();
        channel.send(
            group[blockIndex % group.length],
            createMessage(ExportMessage.Kind.KIND_READ_CENTROIDS, blockIndex));
      }
      if (writtenCount == modelBlocks.size()) {
        executor.runBlocking(
            () -> {
              writer.finish();
              return writer;
            },
            _ -> onDurable.accept(hasCentroids));
      }
    }

    void writeSlices(ByteBuffer slices) {
      executor.runBlocking(
          () -> {
            List<ResultPart> parts = ResultCodec.decode(MemorySegment.ofBuffer(slices));
            writer.writeArraySlices(parts);
            return parts.size();
          },
          partCount -> {
            hasCentroids |= partCount > 0;
            writtenCount++;
            startReads();
          });
    }
  }
}
