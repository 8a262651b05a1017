package io.stagger.worker.exact.commit;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.ShardedRoundJob;
import io.stagger.api.result.ResultCodec;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.StoredPart;
import io.stagger.worker.exact.proto.WriteReply;
import io.stagger.worker.exact.proto.WriteRequest;
import io.stagger.worker.exact.state.ModelSequence;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.Checkpointer;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import io.stagger.worker.runtime.Topology;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Stores parts of this worker's models as durable blocks, for itself or for a committer. A part is
 * a {@link PartGroup} here.
 */
public final class PartWriter<M> {
  private record PendingRequest(WriteRequest request, Consumer<WriteReply.Builder> onReply) {}

  private final ShardedRoundJob<M> job;
  private final Topology topology;
  private final ModelSequence<M> models;
  private final TaskExecutor executor;
  private final Checkpointer checkpointer;
  private final Channel<ExactMessage.Builder> channel;

  /** The requests for the model that follows the current one. */
  private final List<PendingRequest> pendingRequests = new ArrayList<>();

  public PartWriter(
      ShardedRoundJob<M> job,
      Topology topology,
      ModelSequence<M> models,
      TaskExecutor executor,
      Checkpointer checkpointer,
      Channel<ExactMessage.Builder> channel) {
    this.job = job;
    this.topology = topology;
    this.models = models;
    this.executor = executor;
    this.checkpointer = checkpointer;
    this.channel = channel;
  }

  public void onRequest(int sender, WriteRequest request) {
    int bindingEpoch = topology.getPlacement().getBindingEpoch(sender);
    serveRequest(
        request,
        reply -> {
          // The next worker in the sender's slot uses the same request ids.
          if (topology.getPlacement().getBindingEpoch(sender) == bindingEpoch) {
            channel.send(
                sender, ExactMessage.newBuilder().setWriteReply(reply.setId(request.getId())));
          }
        });
  }

  /** Called after each new model. */
  public void retryRequests() {
    List<PendingRequest> requests = List.copyOf(pendingRequests);
    pendingRequests.clear();
    requests.forEach(pending -> serveRequest(pending.request(), pending.onReply()));
  }

  /** Writes the parts {@code indexes} of {@code model} one at a time, which bounds their memory. */
  void writeParts(int round, M model, List<Integer> indexes, Consumer<List<StoredPart>> onDurable) {
    new Write(round, model, indexes, onDurable).writeNextPart();
  }

  private void serveRequest(WriteRequest request, Consumer<WriteReply.Builder> onReply) {
    M model = models.findModel(request.getRound());
    if (model != null) {
      writeParts(
          request.getRound(),
          model,
          request.getPartsList(),
          parts -> onReply.accept(WriteReply.newBuilder().addAllParts(parts)));
    } else if (request.getRound() == models.getRound() + 1) {
      pendingRequests.add(new PendingRequest(request, onReply));
    } else {
      onReply.accept(WriteReply.newBuilder());
    }
  }

  private final class Write {
    private final int round;
    private final boolean isFinished;
    private final List<PartGroup> parts;
    private final List<Integer> indexes;
    private final Consumer<List<StoredPart>> onDurable;
    private final List<StoredPart> storedParts = new ArrayList<>();

    Write(int round, M model, List<Integer> indexes, Consumer<List<StoredPart>> onDurable) {
      this.round = round;
      this.indexes = indexes;
      this.onDurable = onDurable;
      isFinished = job.getStatus(model).phase() == Phase.FINISHED;
      parts = PartGroup.listGroups(job, model);
    }

    void writeNextPart() {
      if (storedParts.size() == indexes.size()) {
        onDurable.accept(storedParts);
        return;
      }
      StoredPart.Builder stored = StoredPart.newBuilder().setPart(indexes.get(storedParts.size()));
      executor.submitTask(
          Priority.URGENT,
          "list results",
          parts.get(stored.getPart())::listResultParts,
          results -> {
            // A manifest always has a result block, even if that is empty.
            if (results.isEmpty() && stored.getPart() > 0) {
              writeModelBlock(stored);
            } else {
              checkpointer.writeBlock(
                  round,
                  () -> ResultCodec.encode(results),
                  block -> writeModelBlock(stored.setResultBlock(block)));
            }
          });
    }

    private void writeModelBlock(StoredPart.Builder stored) {
      if (isFinished) {
        completePart(stored);
        return;
      }
      PartGroup part = parts.get(stored.getPart());
      checkpointer.writeBlock(
          round,
          () -> MemorySegment.ofBuffer(part.encode()),
          block -> completePart(stored.setModelBlock(block)));
    }

    private void completePart(StoredPart.Builder stored) {
      storedParts.add(stored.build());
      writeNextPart();
    }
  }
}
