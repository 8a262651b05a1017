package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.proto.FetchMessage;
import io.stagger.worker.pipeline.proto.FetchReply;
import io.stagger.worker.pipeline.proto.FetchRequest;
import io.stagger.worker.pipeline.proto.Selection;
import io.stagger.worker.pipeline.spill.OutputStore;
import io.stagger.worker.pipeline.spill.PieceRun;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers fetches from this worker's outputs. Each request has a bounded number of chunks in
 * flight, so a receiver that pauses delays no other.
 */
final class OutputServer {
  private static final Logger LOG = LoggerFactory.getLogger(OutputServer.class);
  private static final int MAX_PENDING_CHUNK_COUNT = 2;
  private static final int MIN_CHUNK_BYTES = 64 << 10;
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  private record SelectedRun(int selection, int phase, PieceRun run) {}

  private final OutputStore store;
  private final Topology topology;
  private final TaskExecutor executor;
  private final Channel<FetchMessage> channel;
  private final int chunkBytes;

  /** {@code bufferBytes} holds the chunks of one request from each worker. */
  OutputServer(
      OutputStore store,
      Topology topology,
      TaskExecutor executor,
      Channel<FetchMessage> channel,
      long bufferBytes) {
    this.store = store;
    this.topology = topology;
    this.executor = executor;
    this.channel = channel;
    chunkBytes =
        Math.clamp(
            bufferBytes / topology.getWorkerCount() / MAX_PENDING_CHUNK_COUNT,
            MIN_CHUNK_BYTES,
            MAX_CHUNK_BYTES);
  }

  void onRequest(int sender, long requestId, ByteBuffer request) {
    new Response(sender, requestId, request).sendNextChunk();
  }

  /** One I/O thread at a time uses the runs. */
  private final class Response {
    private final int receiver;
    private final int bindingEpoch;
    private final long requestId;
    private final Deque<SelectedRun> runs = new ArrayDeque<>();
    private final Set<TaskKey> lostTasks = new LinkedHashSet<>();
    private @Nullable ByteBuffer request;
    private int pendingChunkCount;
    private boolean isReading;
    private boolean isComplete;

    Response(int receiver, long requestId, ByteBuffer request) {
      this.receiver = receiver;
      this.requestId = requestId;
      this.request = request;
      bindingEpoch = topology.getPlacement().getBindingEpoch(receiver);
    }

    void sendNextChunk() {
      if (!isReading && !isComplete && pendingChunkCount < MAX_PENDING_CHUNK_COUNT) {
        isReading = true;
        executor.runBlocking(this::readChunk, this::sendChunk);
      }
    }

    private void sendChunk(ByteBuffer chunk) {
      if (!topology.isLive(receiver)
          || topology.getPlacement().getBindingEpoch(receiver) != bindingEpoch) {
        return;
      }
      isReading = false;
      isComplete = runs.isEmpty();
      FetchReply.Builder reply = FetchReply.newBuilder().setIsLast(isComplete);
      if (isComplete) {
        lostTasks.forEach(task -> reply.addLostTasks(task.toReference()));
      }
      pendingChunkCount++;
      Runnable onDelivered =
          () -> {
            pendingChunkCount--;
            sendNextChunk();
          };
      channel.send(
          receiver,
          FetchMessage.newBuilder().setRequestId(requestId).setReply(reply).build(),
          chunk,
          isComplete ? null : onDelivered);
      sendNextChunk();
    }

    private ByteBuffer readChunk() throws IOException {
      if (request != null) {
        selectRuns(FetchRequest.parseFrom(request).getSelectionsList());
        request = null;
      }
      List<SelectedRun> taken = new ArrayList<>();
      int byteCount = 0;
      while (!runs.isEmpty() && byteCount < chunkBytes) {
        SelectedRun next = runs.removeFirst();
        int pieceCount = 0;
        byteCount += ChunkCodec.RUN_HEADER_BYTES;
        do {
          byteCount += ChunkCodec.PIECE_HEADER_BYTES + next.run.getLength(pieceCount++);
        } while (pieceCount < next.run.getPieceCount() && byteCount < chunkBytes);
        taken.add(
            new SelectedRun(next.selection, next.phase, next.run.selectPieces(0, pieceCount)));
        if (pieceCount < next.run.getPieceCount()) {
          PieceRun rest = next.run.selectPieces(pieceCount, next.run.getPieceCount());
          runs.addFirst(new SelectedRun(next.selection, next.phase, rest));
        }
      }
      ByteBuffer chunk = ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
      for (SelectedRun selected : taken) {
        try {
          ChunkCodec.writeRun(chunk, selected.selection, selected.run);
        } catch (IOException e) {
          recordLoss(new TaskKey(selected.phase, selected.run.getTask()), e);
        }
      }
      return chunk.flip();
    }

    private void selectRuns(List<Selection> selections) {
      for (int index = 0; index < selections.size(); index++) {
        Selection selection = selections.get(index);
        for (int task : selection.getTasksList()) {
          try {
            for (PieceRun run :
                store.selectRuns(
                    selection.getPhase(),
                    task,
                    selection.getOutput(),
                    selection.getFirstPartition(),
                    selection.getEndPartition())) {
              runs.add(new SelectedRun(index, selection.getPhase(), run));
            }
          } catch (IOException e) {
            recordLoss(new TaskKey(selection.getPhase(), task), e);
          }
        }
      }
    }

    private void recordLoss(TaskKey task, IOException cause) {
      if (lostTasks.add(task)) {
        LOG.info("cannot serve the output of {}: {}", task, cause.toString());
      }
    }
  }
}
