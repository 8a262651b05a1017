package io.stagger.worker.fixedpoint;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.worker.fixedpoint.control.Step;
import io.stagger.worker.fixedpoint.exchange.Inbox;
import io.stagger.worker.fixedpoint.exchange.Precision;
import io.stagger.worker.fixedpoint.exchange.Publisher;
import io.stagger.worker.fixedpoint.exchange.Routes;
import io.stagger.worker.fixedpoint.kernel.Kernel;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.fixedpoint.proto.Section;
import io.stagger.worker.fixedpoint.proto.Versions;
import io.stagger.worker.runtime.Channel;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Carries versions from this worker's publishers, and to the inboxes of its nodes. */
final class StreamLinks {
  /** More passes would take as many bytes as a lossless version. */
  private static final int MAX_PASS_COUNT = 6;

  /** A pass divides the error by 250, and this many exchanges by less. */
  private static final int EXCHANGES_PER_PASS = 3;

  private record Message(int sender, Versions versions, ByteBuffer payload) {}

  private final Kernel kernel;
  private final Routes routes;
  private final StepTasks tasks;
  private final Channel<Versions> channel;
  private final boolean mayStartWarm;
  private final List<Message> messages = new ArrayList<>();
  private final Map<Integer, Inbox> groupInboxes = new HashMap<>();
  private final Map<Integer, Inbox> relayedInboxes = new HashMap<>();
  private final Map<Integer, Publisher> relays = new HashMap<>();
  private long exchangeBytes;
  private long certificateBytes;

  StreamLinks(
      Kernel kernel,
      Routes routes,
      StepTasks tasks,
      Channel<Versions> channel,
      boolean mayStartWarm) {
    this.kernel = kernel;
    this.routes = routes;
    this.tasks = tasks;
    this.channel = channel;
    this.mayStartWarm = mayStartWarm;
  }

  /** Returns the streams to {@code node} from the partitions of its group. */
  Inbox getGroupInbox(int node) {
    return groupInboxes.computeIfAbsent(node, _ -> new Inbox(kernel));
  }

  /** Returns the streams to {@code shard} from the relays of the other groups. */
  Inbox getRelayedInbox(int shard) {
    return relayedInboxes.computeIfAbsent(shard, _ -> new Inbox(kernel));
  }

  void retainNodes(IntPredicate isRetained) {
    Stream.of(groupInboxes, relayedInboxes, relays)
        .forEach(nodes -> nodes.keySet().removeIf(node -> !isRetained.test(node)));
  }

  void addMessage(int sender, Versions versions, ByteBuffer payload) {
    messages.add(
        new Message(
            sender,
            versions,
            payload.hasArray()
                ? payload
                : ByteBuffer.allocate(payload.remaining()).put(payload).flip()));
  }

  /** Delivers the messages of {@code step}, drops earlier ones, and runs the complete relays. */
  void deliverMessages(Step step) {
    for (Message message : messages) {
      if (message.versions.getStep() == step.getId()) {
        deliverMessage(step, message);
      }
    }
    messages.removeIf(message -> message.versions.getStep() <= step.getId());
  }

  private void deliverMessage(Step step, Message message) {
    int position = message.payload.position();

    for (Section section : message.versions.getSectionsList()) {
      int node = section.getDestination();
      Inbox inbox = message.versions.getIsRelayed() ? getRelayedInbox(node) : getGroupInbox(node);
      inbox.addVersion(
          message.versions.getRound(),
          new Inbox.Version(
              message.sender,
              section,
              message
                  .payload
                  .slice(position, section.getByteCount())
                  .order(ByteOrder.LITTLE_ENDIAN),
              message.versions));
      position += section.getByteCount();
      if (routes.isRelay(node) && inbox.getCoveredCount() == routes.getGroupSize(node)) {
        runRelay(step, node);
      }
    }
  }

  private void runRelay(Step step, int node) {
    Inbox inbox = getGroupInbox(node);
    Versions header =
        Versions.newBuilder()
            .setIsRelayed(true)
            .addAllAggregates(
                DoubleArrayList.wrap(
                    inbox.streamAggregates().reduce(kernel.getJob()::reduceLocal).orElseThrow()))
            .build();
    Publisher publisher = relays.computeIfAbsent(node, this::createPublisher);
    Runnable decoding = inbox.takeVersions(0);
    Precision precision = choosePrecision(step, 0);
    tasks.submitTask(
        "relay",
        () -> {
          decoding.run();
          publisher.setShards(step.roles().getShards());
          publisher.setSources(inbox.listStreams(), routes.getGroupSize(node));
          return publisher.planVersion(step.roles()::getOwner, true, precision, 1).stream()
              .map(Supplier::get)
              .toList();
        },
        (batches, _) -> batches.forEach(batch -> sendBatch(step, header, batch)));
  }

  Publisher createPublisher(int node) {
    return new Publisher(node, routes, kernel.getJob().getIdentity());
  }

  /** Encodes and sends a version of a bundle's streams. {@code onEnd} runs after the last. */
  void publishVersion(
      Step step, Publisher publisher, IntUnaryOperator owners, Versions header, Runnable onEnd) {
    List<Supplier<Publisher.Batch>> encoders =
        publisher.planVersion(
            owners,
            header.getRound() == 0,
            choosePrecision(step, header.getRound()),
            tasks.getThreadCount());
    Set<Supplier<Publisher.Batch>> unfinished = new HashSet<>(encoders);
    for (Supplier<Publisher.Batch> encoder : encoders) {
      tasks.submitTask(
          "publish",
          encoder::get,
          (batch, _) -> {
            sendBatch(step, header, batch);
            if (unfinished.remove(encoder) && unfinished.isEmpty()) {
              onEnd.run();
            }
          });
    }
    if (encoders.isEmpty()) {
      onEnd.run();
    }
  }

  private void sendBatch(Step step, Versions header, Publisher.Batch batch) {
    if (step.hasSnapshot() && header.getRound() == 0) {
      certificateBytes += batch.payload().remaining();
    } else {
      exchangeBytes += batch.payload().remaining();
    }
    channel.send(
        batch.receiver(),
        header.toBuilder().setStep(step.getId()).addAllSections(batch.sections()).build(),
        batch.payload());
  }

  private Precision choosePrecision(Step step, int round) {
    FixedPointJob job = kernel.getJob();
    if (!job.isContraction()
        || job.getFixedRoundCount() > 0
        || (step.hasSnapshot() && round == 0)) {
      return Precision.LOSSLESS;
    }
    // A new stream must be as precise as the values already are. A warm start can be very precise.
    long passCount =
        1 + Math.ceilDiv(step.directive().getProgress().getExchanges() - 1, EXCHANGES_PER_PASS);
    return new Precision(mayStartWarm || passCount > MAX_PASS_COUNT ? 0 : (int) passCount, 1);
  }

  void addTraffic(Report.Builder report) {
    report.setExchangeBytes(exchangeBytes).setCertificateBytes(certificateBytes);
  }
}
