package io.stagger.worker.exact;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.JobParameters;
import io.stagger.api.exact.ExactRoundAlgorithm;
import io.stagger.api.exact.ExactRoundJob;
import io.stagger.api.points.ExponentRange;
import io.stagger.api.points.PointDataset;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart.ArraySlice;
import io.stagger.formats.IdSigns;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.exact.HashChainJob.Model;
import io.stagger.worker.exact.proto.CatchUpMessage;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.pointimport.PointBlock;
import io.stagger.worker.pointimport.PointLayout;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.runtime.proto.StealMessage;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Runs a {@link HashChainJob} on simulated workers, and compares it with a synchronous run. */
final class ExactScenario {
  record Delivery(
      int sender,
      int receiver,
      Envelope.Channel channel,
      ExactMessage message,
      StealMessage steal,
      CatchUpMessage catchUp) {
    int getGrantSize() {
      return steal.getGrant().getUnitsCount();
    }
  }

  private record SingleJobAlgorithm(ExactRoundJob<Model> job) implements ExactRoundAlgorithm {
    @Override
    public String getName() {
      return "hash-chain";
    }

    @Override
    public ExactRoundJob<?> createJob(JobParameters parameters, PointDataset dataset) {
      return job;
    }
  }

  /** The time to rebuild a moved slice's cache, about 13 times that of a map task. */
  static final long COSTLY_REBUILD_MICROS = 40_000;

  static final String REBUILD_COST_LIMIT = "a moved slice's cache is rebuilt instead of sent";

  /** The time to prepare a model, about half of a worker's maps. */
  static final Duration MODEL_PREPARATION_TIME = Duration.ofMillis(100);

  /** The time to decode a moved slice's whole cache and to map with it. */
  private static final long WHOLE_CACHE_RESTORE_MICROS = 4_000;

  final StageHarness harness;
  final JobSpec.Builder spec =
      JobSpec.newBuilder()
          .setDatasetKind(DatasetKind.DATASET_KIND_POINTS)
          .putTuning("min-slice-rows", "1")
          .putTuning("slices-per-thread", "64");
  final List<Delivery> deliveries = new ArrayList<>();
  final Map<String, Integer> taskCounts = new HashMap<>();

  long rebuildMicros = COSTLY_REBUILD_MICROS;
  long encodeStatesMicros = 500;
  int outOfMemoryCount;

  /** Gets the context of each stage before that is created. */
  Consumer<StageContext> contextObserver = _ -> {};

  /** Whether a moved slice's state has its whole cache. If not, its first map costs a rebuild. */
  private boolean sendsWholeCache;

  private final HashChainJob job;

  private final Manifest dataset;
  private final long rowCount;
  private final List<Model> referenceModels;
  private Predicate<Delivery> deliveryFilter = _ -> true;
  private int newestRound;

  ExactScenario(long seed, int workerCount, int lastRound) {
    this(new StageHarness(seed, workerCount), workerCount, 16, new HashChainJob(lastRound, true));
  }

  ExactScenario(StageHarness harness, int workerCount, int partitionsPerWorker, HashChainJob job) {
    this.harness = harness;
    this.job = job;
    harness.useGrid((int) Math.ceil(Math.sqrt(workerCount)));
    RandomGenerator random = harness.getSimulator().createRandom();
    dataset = storeDataset(random, workerCount, partitionsPerWorker);
    rowCount = PointLayout.of(dataset).getDataset().pointCount();
    referenceModels = job.computeReferenceModels(rowCount);
    harness.setAlgorithm(new SingleJobAlgorithm(job));
    harness.setTaskDuration(name -> {
      taskCounts.merge(name, 1, Integer::sum);
      long meanMicros =
          switch (name) {
            case "map" -> 3_000;
            case "prepare model" -> MODEL_PREPARATION_TIME.toNanos() / 1000;
            case "rebuild" -> rebuildMicros;
            case "encode states" -> encodeStatesMicros;

            case "restore" -> sendsWholeCache ? WHOLE_CACHE_RESTORE_MICROS : rebuildMicros;
            default -> 500;
          };
      return Duration.ofNanos(meanMicros * random.nextLong(700, 1300));
    });
  }

  /** Sets the time of a rebuild, and whether a moved slice's cache is sent instead. */
  void setMoveCost(long micros, boolean sendsCache) {
    rebuildMicros = micros;
    if (sendsCache) {
      useShardedJob(0, 1);
    }
  }

  /** Runs the job through the sharded contract, with whole caches. */
  ShardedHashChainJob useShardedJob(long sumBytes, int partCount) {
    ShardedHashChainJob sharded = new ShardedHashChainJob(job, sumBytes, partCount);
    sendsWholeCache = true;
    harness.setAlgorithm(new SingleJobAlgorithm(sharded));
    return sharded;
  }

  /** Sets a filter that sees each message first, and may inject a fault or drop the message. */
  void setDeliveryFilter(Predicate<Delivery> filter) {
    deliveryFilter = filter;
  }

  /** Starts an attempt, from the last commit of the previous attempt if there is one. */
  void startAttempt() {
    startAttempt(
        harness.listCommits().reversed().stream().findFirst().map(StageHarness.Commit::manifest));
  }

  void startAttempt(Optional<Manifest> checkpoint) {
    StageAssignment.Builder template =
        StageAssignment.newBuilder()
            .setKind(StageKind.STAGE_KIND_ITERATE)
            .setSpec(spec)
            .setOutOfMemoryCount(outOfMemoryCount)
            .setSource(dataset);
    checkpoint.ifPresent(template::setCheckpoint);
    harness.startAttempt(template, ObservedStage::new);
  }

  void runUntilRound(int round) {
    harness.runUntil(() -> newestRound >= round);
  }

  Model getReferenceModel(int round) {
    return referenceModels.get(round);
  }

  int getNewestRound() {
    return newestRound;
  }

  /** Runs to the end, checks every commit, and returns the virtual time since the start. */
  Duration finishAndVerify() {
    Manifest result = harness.awaitFinalCommit();
    assertThat(result.getSummary().getRounds()).isEqualTo(referenceModels.getLast().round());
    for (StageHarness.Commit commit : harness.listCommits()) {
      Model expected = referenceModels.get((int) commit.manifest().getSummary().getRounds());
      assertThat(readArray(commit.manifest(), "hash")).containsExactly(expected.hash());
    }
    Model lastModel = referenceModels.get(referenceModels.size() - 2);
    assertThat(readArray(result, "labels"))
        .isEqualTo(
            LongStream.range(0, rowCount)
                .map(row -> HashChainJob.computeLabel(lastModel, row))
                .toArray());
    return Duration.ofNanos(harness.getSimulator().nanoTime());
  }

  private long[] readArray(Manifest manifest, String name) {
    return manifest.getEntriesList().stream()
        .filter(entry -> entry.getRole().equals(ResultCodec.ROLE))
        .flatMap(entry -> ResultCodec.decode(harness.readBlock(entry.getBlock())).stream())
        .map(ArraySlice.class::cast)
        .filter(slice -> slice.name().equals(name))
        .sorted(Comparator.comparingLong(ArraySlice::firstRow))
        .flatMapToLong(slice -> LongStream.of(slice.values().toLongArray()))
        .toArray();
  }

  /** The replicas of a worker's partitions are on the workers that follow it, one each. */
  private Manifest storeDataset(RandomGenerator random, int workerCount, int partitionsPerWorker) {
    List<Integer> rowCounts = new ArrayList<>();
    List<BlockRef> blocks = new ArrayList<>();
    int nextRow = 0;
    for (int partition = 0; partition < workerCount * partitionsPerWorker; partition++) {
      float[] values = new float[random.nextInt(3, 9)];
      for (int row = 0; row < values.length; row++) {
        values[row] = nextRow++;
      }
      MemorySegment block = PointBlock.encodeValues(values);
      int owner = partition / partitionsPerWorker;
      int replica = (owner + 1 + partition % partitionsPerWorker % (workerCount - 1)) % workerCount;
      rowCounts.add(values.length);
      blocks.add(harness.storeBlock(block, owner, replica));
    }
    return PointLayout.createManifest(
        new PointDataset(nextRow, 1, ExponentRange.FLOAT32), IdSigns.NONE, rowCounts, blocks);
  }

  private final class ObservedStage implements Stage {
    private final int worker;
    private final Stage stage;

    ObservedStage(StageContext context) {
      worker = context.getWorkerIndex();
      contextObserver.accept(context);
      stage = new ExactRoundStage(context);
    }

    @Override
    public void start() {
      stage.start();
    }

    @Override
    public void onMessage(int sender, byte[] header, ByteBuffer payload)
        throws InvalidProtocolBufferException {
      Envelope envelope = Envelope.parseFrom(header);
      Envelope.Channel channel = envelope.getChannel();
      Delivery delivery =
          new Delivery(
              sender,
              worker,
              channel,
              ExactMessage.parseFrom(
                  channel == Envelope.Channel.EXCHANGE ? envelope.getBody() : ByteString.EMPTY),
              StealMessage.parseFrom(
                  channel == Envelope.Channel.STEALING ? envelope.getBody() : ByteString.EMPTY),
              CatchUpMessage.parseFrom(
                  channel == Envelope.Channel.SNAPSHOT ? envelope.getBody() : ByteString.EMPTY));
      newestRound =
          Math.max(
              newestRound,
              Math.max(delivery.message().getSenderRound(), delivery.steal().getRound()));
      if (deliveryFilter.test(delivery)) {
        deliveries.add(delivery);
        stage.onMessage(sender, header, payload);
      }
    }

    @Override
    public void onPlacementChanged(Placement previous, Placement current) {
      stage.onPlacementChanged(previous, current);
    }
  }
}
