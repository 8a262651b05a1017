package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.graph.GraphBlockCodec;
import io.stagger.api.graph.GraphMetadata;
import io.stagger.api.graph.GraphPartition;
import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Runs a fixed-point job on a {@link TestGraph} in a {@link StageHarness}. */
final class FixedPointFixture {
  private static final int REFERENCE_ROUNDS = 250;

  /** Sees each message before its receiver does, and returns whether to deliver it. */
  interface MessageFilter {
    boolean test(int sender, int receiver, Message message);
  }

  /** A unit's state on its way to the other holder. */
  record Handover(int unit, int sender, int receiver) {}

  final StageHarness harness;
  final TestGraph graph;
  final StageAssignment.Builder assignment = StageAssignment.newBuilder();
  final JobSpec.Builder spec = assignment.getSpecBuilder().setAlgorithm("pagerank");

  /** Every epoch that a worker has received, by id. */
  final TreeMap<Long, Epoch> epochs = new TreeMap<>();

  final List<Handover> handovers = new ArrayList<>();

  /** The workers that have called themselves slow in their last status. */
  final Set<Integer> slowWorkers = new TreeSet<>();

  /** Replaces each message that passes the filter by any number of messages. */
  Function<Message, List<Message>> rewriter = List::of;

  MessageFilter filter = (_, _, _) -> true;

  /** Replaces the context of each stage. */
  UnaryOperator<StageContext> contextDecorator = UnaryOperator.identity();

  long nanosPerWork;

  /** The size of all target lists that workers have received. */
  long listBytes;

  private final Map<Integer, Integer> slowdowns = new TreeMap<>();
  private final Map<Integer, Integer> owners = new TreeMap<>();
  private final int[] taskCounts;
  private final int workerCount;
  private final GraphMetadata metadata;

  FixedPointFixture(long seed, int workerCount) {
    this(seed, workerCount, 1, TestGraph.generateWeb(seed, 2000), 6 * workerCount);
  }

  FixedPointFixture(
      long seed, int workerCount, int threadCount, TestGraph graph, int partitionCount) {
    this(seed, workerCount, threadCount, graph, partitionCount, 3L << 30);
  }

  FixedPointFixture(
      long seed,
      int workerCount,
      int threadCount,
      TestGraph graph,
      int partitionCount,
      long memoryBytes) {
    this.graph = graph;
    this.workerCount = workerCount;
    harness = new StageHarness(seed, workerCount, threadCount, 1, memoryBytes);
    // Small groups have relays, which the default size gives only to 32 workers or more.
    harness.useGrid(Math.max(2, (int) Math.sqrt(workerCount)));
    taskCounts = new int[2 * workerCount];
    metadata = graph.createMetadata(partitionCount);
    assignment
        .setKind(StageKind.STAGE_KIND_ITERATE)
        .getSourceBuilder()
        .setPartitionCount(partitionCount)
        .setMetadata(ByteString.copyFrom(metadata.encode()))
        .addAllEntries(
            storeBlocks(
                "graph",
                index -> GraphBlockCodec.encodePartition(graph.createPartition(metadata, index))));
  }

  private List<ManifestEntry> storeBlocks(String role, IntFunction<MemorySegment> encoder) {
    int partitionCount = metadata.getPartitionCount();
    return IntStream.range(0, partitionCount)
        .mapToObj(index -> {
          int owner = index * workerCount / partitionCount;
          int replica = (owner + 1 + index % (workerCount - 1)) % workerCount;
          BlockRef block = harness.storeBlock(encoder.apply(index), owner, replica);
          return ManifestEntry.newBuilder()
              .setRole(role)
              .addPartitions(index)
              .setBlock(block)
              .build();
        })
        .toList();
  }

  /** Replaces the graph's blocks by ones whose ids are strings of {@code idLength} bytes. */
  void useTextIds(int idLength) {
    GraphMetadata textMetadata =
        new GraphMetadata(
            metadata.firstVertices(),
            metadata.edgeCount(),
            true,
            metadata.weighted(),
            metadata.undirected());
    IntFunction<MemorySegment> encoder =
        index -> {
          GraphPartition unit = graph.createPartition(metadata, index);
          int count = unit.getVertexCount();
          VertexIds ids =
              new VertexIds.Text(
                  new byte[count * idLength],
                  IntStream.rangeClosed(0, count).map(id -> id * idLength).toArray());
          return GraphBlockCodec.encodePartition(
              new GraphPartition(
                  index,
                  unit.firstVertex(),
                  ids,
                  unit.outDegrees(),
                  unit.remoteTargets(),
                  unit.rowOffsets(),
                  unit.sources(),
                  unit.weights()));
        };
    assignment
        .getSourceBuilder()
        .setMetadata(ByteString.copyFrom(textMetadata.encode()))
        .clearEntries()
        .addAllEntries(storeBlocks("graph", encoder));
  }

  void addVertexValues(String name, double[] values) {
    int[] firstVertices = metadata.firstVertices();
    DoubleSummaryStatistics statistics =
        Arrays.stream(values).filter(value -> !Double.isNaN(value)).summaryStatistics();
    assignment
        .getVertexValuesBuilder()
        .addAllEntries(
            storeBlocks(
                name,
                index ->
                    GraphBlockCodec.encodeVertexValues(
                        Arrays.copyOfRange(
                            values, firstVertices[index], firstVertices[index + 1]))))
        .getSummaryBuilder()
        .putMetrics(name + ".sum", statistics.getSum())
        .putMetrics(name + ".min", statistics.getMin());
  }

  void setSlowdown(int worker, int factor) {
    slowdowns.put(worker, factor);
    harness.getProcess(worker).setSlowdown(factor);
  }

  void startAttempt() {
    harness.startAttempt(assignment, ObservedStage::new);
  }

  Manifest runToCompletion() {
    startAttempt();
    return harness.awaitFinalCommit();
  }

  Epoch getEpoch(Message message) {
    return epochs.getOrDefault(message.getEpochId(), Epoch.getDefaultInstance());
  }

  /** Counts the finished tasks of all attempts, as their mean number for one unit. */
  int countRounds() {
    return IntStream.of(taskCounts).sum() / metadata.getPartitionCount();
  }

  int countTasks(int worker) {
    return taskCounts[worker];
  }

  /** Counts the units whose last status came from {@code worker}. */
  long countUnits(int worker) {
    return IntStream.range(0, metadata.getPartitionCount())
        .filter(
            unit -> owners.getOrDefault(unit, harness.getPlacement().getHomeSlot(unit)) == worker)
        .count();
  }

  /** Lists the unit of every move. */
  List<Integer> listHandovers() {
    return handovers.stream().map(Handover::unit).toList();
  }

  List<Epoch> listRecoveries() {
    return epochs.values().stream().filter(Epoch::getIsRecovery).toList();
  }

  /** Returns each partition's values, and asserts that the manifest has each exactly once. */
  private List<ResultValues> readValues(Manifest manifest) {
    TreeMap<Integer, ResultValues> values = new TreeMap<>();
    for (ManifestEntry entry : manifest.getEntriesList()) {
      List<ResultPart> parts = ResultCodec.decode(harness.readBlock(entry.getBlock()));
      for (int index = 0; index < parts.size(); index++) {
        assertThat(values.put(entry.getPartitions(index), parts.get(index).values())).isNull();
      }
    }
    assertThat(values).hasSize(metadata.getPartitionCount());
    return List.copyOf(values.values());
  }

  double[] readDoubles(Manifest manifest) {
    return readValues(manifest).stream()
        .flatMapToDouble(values -> Arrays.stream(values.toDoubleArray()))
        .map(value -> value * manifest.getResultScale())
        .toArray();
  }

  long[] readLongs(Manifest manifest) {
    return readValues(manifest).stream()
        .flatMapToLong(values -> Arrays.stream(values.toLongArray()))
        .toArray();
  }

  Manifest awaitCertifiedRanks() {
    return awaitCertifiedRanks(graph.createUniformVector());
  }

  /** Asserts that every commit bounds its true error, and that the last meets the tolerance. */
  Manifest awaitCertifiedRanks(double[] teleport) {
    Manifest result = harness.awaitFinalCommit();
    double[] expected = graph.computeRanks(teleport, REFERENCE_ROUNDS);
    for (StageHarness.Commit commit : harness.listCommits()) {
      assertThat(computeDistance(readDoubles(commit.manifest()), expected))
          .isLessThanOrEqualTo(getErrorBound(commit.manifest()));
    }
    assertThat(getErrorBound(result))
        .isLessThanOrEqualTo(Double.parseDouble(spec.getParametersOrDefault("tolerance", "1e-6")));
    return result;
  }

  static double getErrorBound(Manifest manifest) {
    return manifest.getSummary().getMetricsOrThrow("errorBound");
  }

  static double computeDistance(double[] actual, double[] expected) {
    return IntStream.range(0, expected.length)
        .mapToDouble(index -> Math.abs(actual[index] - expected[index]))
        .sum();
  }

  /** Returns a context in which a task on a unit takes time in proportion to its work. */
  private StageContext chargeForWork(StageContext context) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("compute")) {
            @SuppressWarnings("unchecked")
            Consumer<Object> onResult = (Consumer<Object>) arguments[2];
            arguments[2] =
                (Consumer<Object>)
                    result ->
                        delayResult(
                            context,
                            arguments[0].equals("sweep"),
                            result,
                            () -> onResult.accept(result));
          }
          return method.invoke(context, arguments);
        };
    return (StageContext)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {StageContext.class}, handler);
  }

  private void delayResult(StageContext context, boolean isSweep, Object result, Runnable action) {
    int worker = context.getWorkerIndex();
    long work =
        switch (result) {
          case UnitRunner.TaskResult task -> task.work();
          case EagerTasks.SparseResult task -> task.work();
          case null, default -> 0;
        };
    context
        .getEventLoop()
        .schedule(
            Duration.ofNanos(work * nanosPerWork * slowdowns.getOrDefault(worker, 1)),
            () -> {
              taskCounts[worker] += isSweep ? 1 : 0;
              action.run();
            });
  }

  private final class ObservedStage implements Stage {
    private final FixedPointStage stage;
    private final int worker;
    private long epochId;

    ObservedStage(StageContext context) {
      stage =
          new FixedPointStage(
              chargeForWork(contextDecorator.apply(context)),
              Path.of(System.getProperty("java.io.tmpdir")));
      worker = context.getWorkerIndex();
    }

    @Override
    public void start() {
      stage.start();
    }

    @Override
    public void onMessage(int sender, byte[] header, ByteBuffer payload)
        throws InvalidProtocolBufferException {
      Envelope envelope = Envelope.parseFrom(header);
      if (envelope.getChannel() != Envelope.Channel.EXCHANGE) {
        stage.onMessage(sender, header, payload);
        return;
      }
      Message message = Message.parseFrom(envelope.getBody());
      recordMessage(sender, message);

      listBytes += message.getHasLists() ? payload.remaining() : 0;
      if (filter.test(sender, worker, message)) {
        for (Message rewritten : rewriter.apply(message)) {
          stage.onMessage(
              sender,
              envelope.toBuilder().setBody(rewritten.toByteString()).build().toByteArray(),
              payload.duplicate().order(payload.order()));
        }
      }
    }

    private void recordMessage(int sender, Message message) {
      if (message.hasEpoch()) {
        epochs.put(message.getEpochId(), message.getEpoch());
      }
      epochId = Math.max(epochId, message.getEpochId());
      if (message.getEpochId() != epochId) {
        return;
      }

      if (message.hasUnitState()) {
        handovers.add(new Handover(message.getUnitState().getStatus().getUnit(), sender, worker));
      }
      message.getUnitStatusesList().forEach(status -> owners.put(status.getUnit(), sender));
      if (message.getWorkerStatus().getIsSlow()) {
        slowWorkers.add(sender);
      } else if (message.getWorkerStatus().getRatesCount() > 0) {
        slowWorkers.remove(sender);
      }
    }

    @Override
    public void onPlacementChanged(Placement previous, Placement current) {
      stage.onPlacementChanged(previous, current);
    }
  }
}
