package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.fixedpoint.FixedPointAlgorithm;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.GraphSummary;
import io.stagger.api.fixedpoint.GraphSummary.ValueStatistics;
import io.stagger.api.graph.GraphMetadata;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.fixedpoint.exchange.InboundStreams;
import io.stagger.worker.fixedpoint.exchange.Publisher;
import io.stagger.worker.fixedpoint.kernel.Kernel;
import io.stagger.worker.fixedpoint.proto.Envelope;
import io.stagger.worker.fixedpoint.proto.LoadPolicy;
import io.stagger.worker.fixedpoint.proto.MemberProgress;
import io.stagger.worker.fixedpoint.view.LagMonitor;
import io.stagger.worker.fixedpoint.view.View;
import io.stagger.worker.stage.PayloadFragments;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of a fixed-point job. It follows the current {@link View}, and fences messages by
 * view. Reassignment, a pause and a crash are all handled as a change of view.
 */
public final class FixedPointStage implements Stage {

  private static final Logger LOG = LoggerFactory.getLogger(FixedPointStage.class);
  private static final int MAX_FRAGMENT_BYTES = 8 << 20;
  private static final int MAX_SETTLING_ROUNDS = 8;

  /**
   * Bounds the wait for the inputs of a view's last round, which a fault can make endless. It is
   * shorter than the silence after which a parent in the next view suspends this member.
   */
  private static final Duration LAST_ROUND_TIMEOUT = Duration.ofMillis(250);

  private record Message(int sender, Envelope envelope, ByteBuffer payload) {}

  private final StageContext context;
  private final PayloadFragments fragments;
  private final JobRuntime runtime;
  private final PartitionLoader loader;
  private final StandbyStates standby;
  private final OwnedPartitions partitions;
  private final LagMonitor monitor;

  /** Messages of views that this member has not yet entered. */
  private final List<Message> deferredMessages = new ArrayList<>();

  private View view;

  /** The policy of {@link #view}, or the one that will replace it. */
  private LoadPolicy newestPolicy = LoadPolicy.getDefaultInstance();

  private @Nullable ViewSession session;

  public FixedPointStage(StageContext context) {
    this.context = context;
    long startNanos = context.getEventLoop().nanoTime();
    StageAssignment assignment = context.getAssignment();
    GraphSummary graph = summarizeGraph(assignment);
    FixedPointJob job =
        ((FixedPointAlgorithm) context.getAlgorithm()).createJob(context.getParameters(), graph);
    Tuning tuning = Tuning.of(assignment, job);
    Kernel kernel = Kernel.create(job);
    fragments =
        new PayloadFragments(
            context, Envelope.newBuilder().setFragment(true).build(), MAX_FRAGMENT_BYTES);
    runtime =
        new JobRuntime(
            context,
            graph.metadata(),
            kernel,
            tuning,
            new BatchRunner(context),
            new PendingSweeps(),
            new Messenger(context, fragments),
            new Convergence(job, tuning, assignment.getCheckpoint().getSummary(), startNanos),
            new QuantizationStep(job),
            createHop(kernel, tuning, tuning.grid()),
            createHop(kernel, tuning, false));
    loader = new PartitionLoader(context, runtime.kernel());
    standby = new StandbyStates(runtime);
    partitions = new OwnedPartitions(runtime, loader, standby);
    view = createView(newestPolicy);
    monitor = new LagMonitor(context, new MonitoredStage(), view);
  }

  private static GraphSummary summarizeGraph(StageAssignment assignment) {
    JobSummary joinSummary = assignment.getVertexValues().getSummary();
    Map<String, ValueStatistics> statistics = new HashMap<>();
    for (ManifestEntry entry : assignment.getVertexValues().getEntriesList()) {
      statistics.computeIfAbsent(
          entry.getRole(),
          name ->
              new ValueStatistics(
                  joinSummary.getMetricsOrDefault(name + ".sum", 0),
                  joinSummary.getMetricsOrDefault(name + ".min", 0)));
    }
    return new GraphSummary(
        GraphMetadata.decode(assignment.getSource().getMetadata().asReadOnlyByteBuffer()),
        statistics);
  }

  private Hop createHop(Kernel kernel, Tuning tuning, boolean toRelay) {
    return new Hop(
        new InboundStreams(kernel.getJob(), tuning.maxStaleness()),
        new Publisher(
            kernel,
            JobRuntime.countStreamParts(context),
            (receiver, version, payload) ->
                runtime
                    .messenger()
                    .send(
                        receiver,
                        view.createEnvelope().setVersion(version.setToRelay(toRelay)),
                        payload)));
  }

  private View createView(LoadPolicy policy) {
    int memberCount = context.getAssignment().getMembersCount();
    return new View(
        context.getPlacement(), policy, context.getGroups(), memberCount, loader::listHolders);
  }

  @Override
  public void start() {
    enterView(newestPolicy);
    if (runtime.tuning().reassignment()) {
      monitor.start();
    }
  }

  @Override
  public void onPlacementChanged(Placement previous, Placement current) {
    if (runtime.getJob().getFixedRoundCount() > 0) {
      context.restartStage("a fixed round count needs every partition in the same round");
    } else {
      enterView(newestPolicy);
    }
  }

  private void onPolicy(LoadPolicy policy) {
    if (policy.getNumber() <= newestPolicy.getNumber()) {
      return;
    }
    newestPolicy = policy;
    if (session == null || policy.getLastRound() == 0) {
      enterView(policy);
      return;
    }
    Runnable entry =
        () -> {
          if (view.getPolicy().getNumber() < policy.getNumber()) {
            enterView(policy);
          }
        };
    context.getEventLoop().schedule(LAST_ROUND_TIMEOUT, entry);
    session.endAtRound(policy.getLastRound(), entry);
  }

  private void enterView(LoadPolicy policy) {
    View previous = view;
    View next = createView(policy);
    view = next;
    // Flooding reaches every active member along the tree, and avoids paused ones along the grid.
    if (policy.getNumber() > 0) {
      for (int neighbor : next.listNeighbors(runtime.getMember())) {
        runtime.messenger().send(neighbor, Envelope.newBuilder().setPolicy(policy));
      }
    }
    runtime.convergence().advanceCounts(policy.getRounds(), policy.getGlobalRounds());
    if (next.losesValuesOf(previous)) {
      runtime.convergence().discardEstimates();
    }
    runtime.batches().cancelAll();
    runtime.routeStreams(next);
    monitor.enterView(next);
    if (session != null) {
      session.close();
    }
    session =
        next.isActive(runtime.getMember())
            ? new ViewSession(runtime, next, () -> partitions.sendStandbyCopies(next))
            : null;
    partitions.enterView(previous, next, owned -> requireNonNull(session).startRounds(owned));
    List<Message> messages = List.copyOf(deferredMessages);
    deferredMessages.clear();
    messages.forEach(this::fenceMessage);
  }

  @Override
  public void onMessage(int sender, byte[] header, ByteBuffer fragment)
      throws InvalidProtocolBufferException {
    Envelope envelope = Envelope.parseFrom(header);
    monitor.recordContact(sender);
    if (envelope.getFragment()) {
      fragments.addFragment(sender, fragment);
      return;
    }
    ByteBuffer payload = fragments.assemblePayload(sender, fragment);
    switch (envelope.getBodyCase()) {
      case POLICY -> onPolicy(envelope.getPolicy());
      case HANDOVER_HISTORY -> standby.onHistory(sender, payload);
      case HANDOVER -> partitions.onHandover(sender, envelope.getHandover(), payload);
      case STANDBY_COPY -> standby.onValues(sender, envelope.getStandbyCopy(), payload);
      default -> fenceMessage(new Message(sender, envelope, payload));
    }
  }

  /** Handles a message of the current view, and defers one of a later view. */
  private void fenceMessage(Message message) {
    Envelope envelope = message.envelope();
    int epochLead = envelope.getPlacementEpoch() - view.getPlacementEpoch();
    long policyLead = envelope.getPolicyNumber() - view.getPolicy().getNumber();
    boolean earlierView = epochLead < 0 || policyLead < 0;
    if (!earlierView && (epochLead > 0 || policyLead > 0)) {
      deferredMessages.add(message);
      return;
    }
    if (envelope.hasHandoverRequest()) {
      partitions.onHandoverRequest(message.sender(), envelope.getHandoverRequest());
      return;
    }
    if (envelope.hasVersion()) {
      Hop hop = envelope.getVersion().getToRelay() ? runtime.relayHop() : runtime.partitionHop();
      hop.inbound()
          .addMessage(message.sender(), envelope.getVersion(), message.payload(), !earlierView);
    }
    if (earlierView || envelope.getVersion().getClosed()) {
      return;
    }
    ViewSession current = requireNonNull(session);
    switch (envelope.getBodyCase()) {
      case VERSION -> current.onVersion(envelope.getVersion().getToRelay());
      case DIRECTIVE -> current.onDirective(envelope.getDirective());
      case REPORT -> current.onReport(envelope.getReport());
      case HEARTBEAT -> monitor.onHeartbeat(envelope.getHeartbeat());
      default -> throw new IllegalStateException("unexpected message " + envelope.getBodyCase());
    }
  }

  private final class MonitoredStage implements LagMonitor.Subject {
    @Override
    public MemberProgress getProgress() {
      long roundNanos = runtime.convergence().getRoundNanos();
      return MemberProgress.newBuilder()
          .setMember(runtime.getMember())
          .setLoadSpeed(loader.getSpeed())
          .setSweepSpeed(runtime.batches().getSpeed())
          // The first load takes about as long as a round.
          .setRoundNanos(roundNanos > 0 ? roundNanos : loader.getBusyNanos())
          .setSweeping(!runtime.sweeps().isEmpty())
          .setBusyNanos(loader.getBusyNanos() + runtime.batches().getBusyNanos())
          .addAllMissingPartitions(loader.listMissingPartitions())
          .build();
    }

    @Override
    public LagMonitor.Forecast getForecast() {
      // Each view must last longer than the one before, so changes cannot starve the job.
      long policyCount = view.getPolicy().getNumber() / context.getAssignment().getMembersCount();
      ViewSession current = requireNonNull(session);
      // Before the first round, a change interrupts nothing.
      boolean settled =
          view.getPolicy().getRounds() == 0
              || current.getRound() >= Math.clamp(policyCount - 1, 1, MAX_SETTLING_ROUNDS);
      return new LagMonitor.Forecast(
          current.getRound(),
          current.getChangeNanos(),
          settled && !current.isGlobalRoundOpen() && newestPolicy.equals(view.getPolicy())
              ? runtime.convergence().estimateRemainingWork()
              : 0);
    }

    @Override
    public long getStandbyAgeNanos() {
      return context.getEventLoop().nanoTime() - runtime.convergence().getFreezeNanos();
    }

    @Override
    public void issuePolicy(LoadPolicy.Builder policy) {
      LOG.info(
          "reassigning partitions of job {} in round {}: member capacities {}",
          context.getAssignment().getJobId(),
          runtime.convergence().getRoundCount(),
          policy.getCapacitiesMap());
      // The remainder names the issuer, so no two policies have the same number.
      long memberCount = context.getAssignment().getMembersCount();
      onPolicy(
          policy
              .setNumber(
                  (newestPolicy.getNumber() / memberCount + 1) * memberCount + runtime.getMember())
              .setRounds(runtime.convergence().getRoundCount())
              .setGlobalRounds(runtime.convergence().getGlobalRoundCount())
              .build());
    }
  }
}
