package io.stagger.worker.input;

import com.google.protobuf.MessageLite;
import io.stagger.transport.DeflatedMessages;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.worker.input.proto.FileRange;
import io.stagger.worker.input.proto.InputMessage;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.input.proto.Listing;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.WorkQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's access to the input files of a stage. Runs on the event loop.
 *
 * <p>One worker of each host lists the inputs, and the listings merge on their way up the {@link
 * WorkerTree}. If copies of a file or of the manifest may differ, a second pass compares them. The
 * root commits the result as the checkpoint with sequence 0, and sends it down.
 */
public final class StageInput {
  private static final int SPLITS_PER_THREAD = 16;
  private static final long MAX_SPLIT_BYTES = 32 << 20;

  private record Callbacks(
      Function<InputListing, ResourceEstimate> estimator, Consumer<InputListing> onListed) {}

  private record Committed(Listing listing, InputListing plan) {}

  private record Validated(Committed planned, Manifest checkpoint, ByteBuffer encoded) {}

  private final StageContext context;
  private final Function<InputMessage, MessageLite> wrapper;
  private final int worker;
  private final WorkerTree tree;
  private final Hosts hosts;
  private final ListingRules rules;
  private final SplitResolver resolver;
  private final HostLister lister;
  private final List<Listing> partialListings = new ArrayList<>();
  private final List<Consumer<WorkQueue<FileRange>>> earlyMessages = new ArrayList<>();
  private @Nullable Callbacks callbacks;
  private @Nullable Listing ownListing;
  private boolean hasChecksums;
  private @Nullable Committed committed;
  private @Nullable WorkQueue<FileRange> queue;

  /** {@code wrapper} embeds a message in the stage's own message type. */
  public StageInput(
      StageContext context, List<InputSpec> specs, Function<InputMessage, MessageLite> wrapper) {
    this.context = context;
    this.wrapper = wrapper;
    worker = context.getWorkerIndex();
    tree = new WorkerTree(context.getGroups());
    hosts = new Hosts(context.getAssignment());
    rules = new ListingRules(context.getAssignment(), List.copyOf(specs), hosts);
    resolver = new SplitResolver(context, rules.specs());
    lister = new HostLister(context, rules, resolver);
  }

  /**
   * Starts the listing. Every worker must call it.
   *
   * @param estimator a pure function, which may run on any thread
   */
  public void start(
      Function<InputListing, ResourceEstimate> estimator, Consumer<InputListing> onListed) {
    callbacks = new Callbacks(estimator, onListed);
    if (isLister(worker)) {
      lister.listInputs(listing -> {
        ownListing = listing;
        addPartialListing(listing);
      });
    }
  }

  public void onMessage(int sender, InputMessage message, ByteBuffer payload) {
    if (message.hasPartialListing()) {
      context.runBlocking(() -> decodeListing(payload), this::addPartialListing);
    } else if (message.hasChecksumRequest()) {
      sendToChildren(message, payload);
      hasChecksums = true;
      Listing own = ownListing;
      if (own != null) {
        context.runBlocking(
            () -> lister.addChecksums(own, decodeListing(payload)), this::addPartialListing);
      }
    } else if (message.hasCommittedListing()) {
      sendToChildren(message, payload);
      context.compute("plan splits", () -> planSplits(decodeListing(payload)), this::onCommitted);
    } else if (queue == null) {
      earlyMessages.add(created -> SplitStealing.deliverMessage(created, sender, message));
    } else {
      SplitStealing.deliverMessage(queue, sender, message);
    }
  }

  /**
   * Gets the next split for an idle thread, from this worker's run or from that of a slower peer.
   * Exactly one callback runs. If one worker calls this method, all must, until it is exhausted.
   */
  public void requestSplit(Consumer<InputSplit> onSplit, Runnable onExhausted) {
    if (queue == null) {
      queue = createQueue(Objects.requireNonNull(committed));
    }
    queue.requestTask(split ->
        split.ifPresentOrElse(
            range -> resolveRange(range, onSplit),
            () -> context.getEventLoop().execute(onExhausted)));
  }

  /** Prepares a range of {@link InputListing#listRuns} for reading. */
  public void resolveRange(FileRange range, Consumer<InputSplit> onSplit) {
    resolver.resolveRange(
        Objects.requireNonNull(committed).listing(),
        range,
        split -> onSplit.accept(new InputSplit(range.getInputIndex(), split)));
  }

  private void sendToChildren(InputMessage message, ByteBuffer payload) {
    for (int child : tree.listChildren(worker)) {
      context.send(child, wrapper.apply(message), payload.duplicate());
    }
  }

  private boolean isLister(int candidate) {
    return candidate == WorkerTree.ROOT
        || (hosts.isLister(candidate) && rules.specs().stream().anyMatch(HostLister::isLocalPath));
  }

  private void addPartialListing(Listing listing) {
    partialListings.add(listing);
    long reportingChildCount =
        IntStream.of(tree.listChildren(worker))
            .filter(child -> IntStream.of(tree.listSubtree(child)).anyMatch(this::isLister))
            .count();
    if (partialListings.size() < reportingChildCount + (isLister(worker) ? 1 : 0)) {
      return;
    }
    List<Listing> listings = List.copyOf(partialListings);
    partialListings.clear();
    if (worker == WorkerTree.ROOT) {
      context.compute("merge listings", () -> rules.mergeListings(listings), this::onMerged);
    } else {
      InputMessage message = InputMessage.newBuilder().setPartialListing(true).build();
      context.compute(
          "merge listings",
          () -> DeflatedMessages.encodeMessage(rules.mergeListings(listings)),
          encoded -> context.send(tree.getParent(worker), wrapper.apply(message), encoded));
    }
  }

  private void onMerged(Listing merged) {
    if (!hasChecksums && rules.needsSecondPass(merged)) {
      InputMessage request = InputMessage.newBuilder().setChecksumRequest(true).build();
      context.compute(
          "merge listings",
          () -> encodeWithoutManifests(merged),
          encoded -> onMessage(worker, request, encoded));
    } else {
      context.compute("validate listing", () -> validateListing(merged), this::commitListing);
    }
  }

  private Validated validateListing(Listing merged) throws IOException, NoSuchAlgorithmException {
    Committed planned = planSplits(merged);
    Manifest checkpoint =
        rules
            .validateListing(merged)
            .mergeSummary(
                JobSummary.newBuilder().putAllSchemas(planned.plan().describeSchemas()).build())
            .setEstimate(planned.plan().getEstimate())
            .build();
    return new Validated(planned, checkpoint, encodeWithoutManifests(merged));
  }

  private void commitListing(Validated validated) {
    context.commit(
        CommitKind.COMMIT_KIND_CHECKPOINT,
        validated.checkpoint(),
        isCommitted -> {
          if (isCommitted) {
            sendToChildren(
                InputMessage.newBuilder().setCommittedListing(true).build(), validated.encoded());
            onCommitted(validated.planned());
          } else {
            context.restartStage("the commit of the input listing was rejected");
          }
        });
  }

  /** Keeps only the presence of each manifest, because no other worker needs its text. */
  private static ByteBuffer encodeWithoutManifests(Listing merged) {
    Listing.Builder listing = merged.toBuilder();
    for (ListedInput.Builder input : listing.getInputsBuilderList()) {
      if (input.hasManifest()) {
        input.setManifest("");
      }
    }
    return DeflatedMessages.encodeMessage(listing.build());
  }

  private Committed planSplits(Listing listing) {
    return new Committed(
        listing, new InputListing(listing, rules, Objects.requireNonNull(callbacks).estimator()));
  }

  private void onCommitted(Committed result) {
    committed = result;
    Objects.requireNonNull(callbacks).onListed().accept(result.plan());
  }

  private WorkQueue<FileRange> createQueue(Committed result) {
    long splitCount =
        Math.max(
            (long) SPLITS_PER_THREAD * context.getThreadCount(),
            result.plan().getAssignedBytes(worker) / MAX_SPLIT_BYTES);
    InputListing plan = result.plan();
    int[] peers = SplitStealing.listPeers(context.getGroups(), worker);
    WorkQueue<FileRange> created =
        new WorkQueue<>(
            plan.listRuns(worker, splitCount).stream().flatMap(List::stream).toList(),
            IntStream.of(peers).filter(peer -> plan.canReadAnyRange(peer, worker)).toArray(),
            IntStream.of(peers).filter(peer -> plan.canReadAnyRange(worker, peer)).toArray(),
            context.getThreadCount(),
            new SplitStealing(plan, (peer, message) -> context.send(peer, wrapper.apply(message))));
    earlyMessages.forEach(message -> message.accept(created));
    earlyMessages.clear();
    return created;
  }

  private static Listing decodeListing(ByteBuffer encoded) throws IOException {
    return DeflatedMessages.decodeMessage(encoded, Listing.parser());
  }
}
