package io.stagger.worker.exact.commit;

import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.StoredPart;
import io.stagger.worker.exact.proto.WriteReply;
import io.stagger.worker.exact.proto.WriteRequest;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.FailureDetector;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Has the parts of a model stored by this worker and its neighbors, all of which have that model.
 * The parts of a neighbor that is suspected, or that has moved on, are written here.
 */
public final class ModelWriter<M> {
  private final class Write {
    final RoundState<M> state;
    final int partCount;
    final Consumer<List<StoredPart>> onDurable;
    final Map<Integer, StoredPart> storedParts = new TreeMap<>();

    Write(RoundState<M> state, Consumer<List<StoredPart>> onDurable) {
      this.state = state;
      this.onDurable = onDurable;
      partCount = PartGroup.listGroups(state.job(), state.model()).size();
    }

    void writeLocally(List<Integer> parts) {
      partWriter.writeParts(state.round(), state.model(), parts, this::addParts);
    }

    void addParts(List<StoredPart> parts) {
      parts.forEach(part -> storedParts.put(part.getPart(), part));
      if (storedParts.size() == partCount) {
        onDurable.accept(List.copyOf(storedParts.values()));
      }
    }
  }

  private record Request<M>(ModelWriter<M>.Write write, int worker, List<Integer> parts) {}

  private final int localWorker;
  private final FailureDetector detector;
  private final Channel<ExactMessage.Builder> channel;
  private final PartWriter<M> partWriter;
  private final Supplier<IntStream> neighbors;
  private final Map<Integer, Request<M>> openRequests = new TreeMap<>();
  private int nextRequestId;

  /** {@code neighbors} returns the workers that are fit to write. */
  public ModelWriter(
      int localWorker,
      FailureDetector detector,
      Channel<ExactMessage.Builder> channel,
      PartWriter<M> partWriter,
      Supplier<IntStream> neighbors) {
    this.localWorker = localWorker;
    this.detector = detector;
    this.channel = channel;
    this.partWriter = partWriter;
    this.neighbors = neighbors;
  }

  /** {@code onDurable} gets all parts of the model of {@code state}, in order. */
  void writeModel(RoundState<M> state, Consumer<List<StoredPart>> onDurable) {
    Write write = new Write(state, onDurable);
    int[] writers =
        IntStream.concat(IntStream.of(localWorker), neighbors.get())
            .distinct()
            .limit(write.partCount)
            .toArray();
    for (int index = 0; index < writers.length; index++) {
      List<Integer> parts =
          Stream.iterate(index, part -> part < write.partCount, part -> part + writers.length)
              .toList();
      if (writers[index] == localWorker) {
        write.writeLocally(parts);
      } else {
        sendRequest(new Request<>(write, writers[index], parts));
      }
    }
  }

  public void onReply(WriteReply reply) {
    Request<M> request = openRequests.remove(reply.getId());
    if (request == null) {
      return;
    }
    if (reply.getPartsCount() == 0) {
      request.write().writeLocally(request.parts());
    } else {
      request.write().addParts(reply.getPartsList());
    }
  }

  /** Called on each tick, and when a worker is lost. */
  public void replaceSilentWriters() {
    for (Iterator<Request<M>> requests = openRequests.values().iterator(); requests.hasNext(); ) {
      Request<M> request = requests.next();
      detector.probeIfSilent(request.worker());
      if (!detector.isResponsive(request.worker())) {
        requests.remove();
        request.write().writeLocally(request.parts());
      }
    }
  }

  private void sendRequest(Request<M> request) {
    WriteRequest.Builder message =
        WriteRequest.newBuilder()
            .setId(nextRequestId)
            .setRound(request.write().state.round())
            .addAllParts(request.parts());
    openRequests.put(nextRequestId++, request);
    channel.send(request.worker(), ExactMessage.newBuilder().setWriteRequest(message));
  }
}
