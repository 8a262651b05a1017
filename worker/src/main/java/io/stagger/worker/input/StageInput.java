package io.stagger.worker.input;

import io.stagger.transport.DeflatedMessages;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.InputHolders;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.worker.input.proto.FileRange;
import io.stagger.worker.input.proto.InputMessage;
import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.input.proto.Listing;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import io.stagger.worker.stage.PartitionGroups;
import io.stagger.worker.stage.StageControl;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.BitSet;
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
  private static final String LOSS_REASON = "a worker was lost before the input was listed";

  private record Callbacks(
      Function<InputListing, ResourceEstimate> estimator, Consumer<InputListing> onListed) {}

  /** {@code encoded} is what the other workers get. */
  private record Committed(Listing listing, InputListing plan, ByteBuffer encoded) {}

  private record Validated(Committed planned, Manifest checkpoint) {}

  // A checkpoint names at most 200 kB of holders. More hosts are rarely all excluded.
  private static final int MAX_HOLDER_SET_COUNT = 10_000;
  private static final int MAX_HOLDER_SET_SIZE = 3;

  private final Channel<InputMessage> channel;
  private final TaskExecutor executor;
  private final StageControl control;

  private final int worker;
  private final WorkerTree tree;

  private final ListingRules rules;
  private final SplitResolver resolver;
  private final HostLister lister;
  private final List<Listing> partialListings = new ArrayList<>();

  /** The children whose listings of the current pass have not arrived. Only the root uses it. */
  private final BitSet awaitedChildren = new BitSet();

  private boolean hasLostLister;
  private @Nullable Callbacks callbacks;
  private @Nullable Listing ownListing;
  private boolean hasChecksums;
  private @Nullable Committed committed;

  StageInput(
      int worker,
      PartitionGroups groups,
      Channel<InputMessage> channel,
      TaskExecutor executor,
      StageControl control,
      ListingRules rules,
      SplitResolver resolver,
      HostLister lister) {
    this.worker = worker;

    this.channel = channel;
    this.executor = executor;
    this.control = control;
    this.rules = rules;
    this.resolver = resolver;
    this.lister = lister;
    tree = new WorkerTree(groups);
  }

  /** A worker that {@code isJoiner} waits for {@link #applyListing}. */
  void start(
      Function<InputListing, ResourceEstimate> estimator,
      Consumer<InputListing> onListed,
      boolean isJoiner) {
    callbacks = new Callbacks(estimator, onListed);
    if (isLister(worker) && !isJoiner) {
      awaitChildren();
      lister.listInputs(listing -> {
        ownListing = listing;
        addPartialListing(listing);
      });
    }
  }

  void onMessage(int sender, InputMessage message, ByteBuffer payload) {
    if (message.hasPartialListing()) {
      awaitedChildren.clear(sender);
      executor.runBlocking(() -> decodeListing(payload), this::addPartialListing);
    } else if (message.hasChecksumRequest()) {
      sendToChildren(message, payload);
      hasChecksums = true;
      Listing own = ownListing;
      if (own != null) {
        executor.runBlocking(
            () -> lister.addChecksums(own, decodeListing(payload)), this::addPartialListing);
      }
    } else if (message.hasCommittedListing()) {
      sendToChildren(message, payload);
      applyListing(payload);
    }
  }

  /** Restarts the stage if the root still needs a listing that {@code lost} makes or forwards. */
  public void onWorkerLost(int lost) {
    if (worker == WorkerTree.ROOT && hasListerInSubtree(lost)) {
      hasLostLister = true;
      if (awaitedChildren.get(lost) || awaitedChildren.get(tree.getParent(lost))) {
        control.restartStage(LOSS_REASON);
      }
    }
  }

  private void awaitChildren() {
    IntStream.of(tree.listChildren(worker)).forEach(awaitedChildren::set);
  }

  private boolean hasListerInSubtree(int child) {
    return IntStream.of(tree.listSubtree(child)).anyMatch(this::isLister);
  }

  /** Returns the committed listing, for a worker that the tree does not reach. */
  public ByteBuffer getEncodedListing() {
    return Objects.requireNonNull(committed).encoded().duplicate();
  }

  public void applyListing(ByteBuffer encoded) {
    executor.submitTask(
        Priority.NORMAL,
        "plan splits",
        () -> {
          Listing listing = decodeListing(encoded);
          return new Committed(listing, planSplits(listing), encoded);
        },
        this::onCommitted);
  }

  /** Prepares a range of {@link InputListing#listRuns} for reading. */
  public void resolveRange(FileRange range, Consumer<InputSplit> onSplit) {
    Committed result = Objects.requireNonNull(committed);
    resolver.resolveRange(
        result.listing(),
        result.plan().toListedRange(range),
        result.plan().getReadOptions(range.getInputIndex()),
        split ->
            onSplit.accept(new InputSplit(range.getInputIndex(), range.getFileIndex(), split)));
  }

  private void sendToChildren(InputMessage message, ByteBuffer payload) {
    for (int child : tree.listChildren(worker)) {
      channel.send(child, message, payload.duplicate());
    }
  }

  private boolean isLister(int candidate) {
    return candidate == WorkerTree.ROOT
        || (rules.hosts().isLister(candidate)
            && rules.specs().stream().anyMatch(HostLister::isLocalPath));
  }

  private void addPartialListing(Listing listing) {
    partialListings.add(listing);
    long reportingChildCount =
        IntStream.of(tree.listChildren(worker)).filter(this::hasListerInSubtree).count();
    if (partialListings.size() < reportingChildCount + (isLister(worker) ? 1 : 0)) {
      return;
    }
    List<Listing> listings = List.copyOf(partialListings);
    partialListings.clear();
    if (worker == WorkerTree.ROOT) {
      executor.submitTask(
          Priority.NORMAL, "merge listings", () -> rules.mergeAtRoot(listings), this::onMerged);
    } else {
      InputMessage message = InputMessage.newBuilder().setPartialListing(true).build();
      executor.submitTask(
          Priority.NORMAL,
          "merge listings",
          () -> DeflatedMessages.encodeMessage(rules.mergeListings(listings)),
          encoded -> channel.send(tree.getParent(worker), message, encoded));
    }
  }

  private void onMerged(Listing merged) {
    if (!hasChecksums && rules.needsSecondPass(merged)) {
      if (hasLostLister) {
        control.restartStage(LOSS_REASON);
      }
      awaitChildren();
      InputMessage request = InputMessage.newBuilder().setChecksumRequest(true).build();
      executor.submitTask(
          Priority.NORMAL,
          "merge listings",
          () -> encodeWithoutManifests(merged),
          encoded -> onMessage(worker, request, encoded));
    } else {
      executor.submitTask(
          Priority.NORMAL, "validate listing", () -> validateListing(merged), this::commitListing);
    }
  }

  private Validated validateListing(Listing merged) throws IOException, NoSuchAlgorithmException {
    InputListing plan = planSplits(merged);
    Manifest checkpoint =
        rules
            .validateListing(merged)
            .mergeSummary(
                JobSummary.newBuilder()
                    .putAllSchemas(plan.describeSchemas())
                    .putAllInputVersions(plan.describeVersions())
                    .build())
            .setEstimate(plan.getEstimate())
            .addAllInputHolders(listInputHolders(merged))
            .build();
    return new Validated(
        new Committed(merged, plan, encodeWithoutManifests(plan.getAnnotatedListing())),
        checkpoint);
  }

  /** Lets the leader keep a holder of each file in the job when it excludes workers. */
  private List<InputHolders> listInputHolders(Listing merged) {
    List<String> hostNames = rules.hosts().listAllNames();
    return IntStream.range(0, merged.getInputsCount())
        .filter(index ->
            HostLister.isLocalPath(rules.specs().get(index))
                && !InputCompleteness.isHint(
                    rules.assignment().getSpec(), rules.specs().get(index)))
        .mapToObj(merged::getInputs)
        .flatMap(input -> input.getFilesList().stream())
        .map(ListedFile::getHosts)
        .distinct()
        .map(Hosts::decodeSet)
        .filter(hosts ->
            hosts.cardinality() > 1
                && hosts.cardinality() <= Math.min(MAX_HOLDER_SET_SIZE, hostNames.size() - 1))
        .limit(MAX_HOLDER_SET_COUNT)
        .map(hosts -> hosts.stream().mapToObj(host -> hostNames.get(host).hashCode()).toList())
        .map(hashes -> InputHolders.newBuilder().addAllHostHashes(hashes).build())
        .toList();
  }

  private void commitListing(Validated validated) {
    control.commit(
        CommitKind.COMMIT_KIND_CHECKPOINT,
        validated.checkpoint(),
        isCommitted -> {
          if (isCommitted) {
            sendToChildren(
                InputMessage.newBuilder().setCommittedListing(true).build(),
                validated.planned().encoded());
            onCommitted(validated.planned());
          } else {
            control.restartStage("the commit of the input listing was rejected");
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
      input.clearNestedManifests();
    }
    return DeflatedMessages.encodeMessage(listing.build());
  }

  private InputListing planSplits(Listing listing) {
    return new InputListing(listing, rules, Objects.requireNonNull(callbacks).estimator());
  }

  private void onCommitted(Committed result) {
    if (committed == null) {
      committed = result;
      Objects.requireNonNull(callbacks).onListed().accept(result.plan());
    }
  }

  private static Listing decodeListing(ByteBuffer encoded) throws IOException {
    return DeflatedMessages.decodeMessage(encoded, Listing.parser());
  }
}
