package io.stagger.worker.node;

import io.stagger.storage.BlockClient;
import io.stagger.storage.BlockContent;
import io.stagger.storage.BlockStore;
import io.stagger.storage.PartialSuccessException;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.worker.stage.StageBlocks;
import io.stagger.worker.stage.StageContext;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the workers for an attempt's block operations, and retries the ones that fail. */
final class AttemptBlocks implements StageBlocks {
  private static final Logger LOG = LoggerFactory.getLogger(AttemptBlocks.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration WRITE_FAILURE_EXPIRY = Duration.ofSeconds(5);

  /** A running task, or an attempt that has just ended, may hold the memory for a short time. */
  private static final Duration ALLOCATION_TIMEOUT = Duration.ofSeconds(20);

  private static final int SPARE_CANDIDATE_COUNT = 5;

  /** A longer write or mapping is an event of the trace, where no task shows the wait for it. */
  private static final Duration MIN_TRACED_DURATION = Duration.ofSeconds(1);

  private interface WriteMethod {
    Cancellable write(
        BlockId id,
        MemorySegment content,
        List<WorkerInfo> candidates,
        Consumer<BlockRef> onDurable,
        Consumer<Throwable> onFailure);
  }

  private interface ReadMethod<T> {
    Cancellable read(
        BlockRef block,
        List<WorkerInfo> holders,
        Consumer<T> onContent,
        Consumer<Throwable> onFailure);
  }

  private final StageContext context;
  private final AttemptLoop loop;
  private final AttemptHost host;
  private final BlockStore store;
  private final ActivityRecorder activity;
  private final Runnable onDamagedMapping;
  private final BlockFetcher fetcher;
  private final Map<Long, Integer> workersByIncarnation = new HashMap<>();

  /** The time of each operation's first {@link OutOfMemoryError} since it had another failure. */
  private final Map<AttemptLoop.Operation, Long> allocationFailureNanos = new WeakHashMap<>();

  private List<WorkerInfo> workers;
  private ReplicaChooser replicaChooser;
  private int nextBlockIndex;
  private String waitReason = "";
  private long unwritableBlockBytes;
  private long writeFailureNanos;

  AttemptBlocks(
      StageContext context,
      AttemptLoop loop,
      AttemptHost host,
      BlockStore store,
      ActivityRecorder activity,
      Runnable onDamagedMapping) {
    this.context = context;
    this.loop = loop;
    this.host = host;
    this.store = store;
    this.activity = activity;
    this.onDamagedMapping = onDamagedMapping;
    fetcher = new BlockFetcher(loop, host, store, activity, this::restartWithoutHolder);
    refreshWorkers();
  }

  /** Follows the bindings of the current placement. */
  void refreshWorkers() {
    workers = context.getPlacement().listWorkers();
    replicaChooser = new ReplicaChooser(workers);
    workersByIncarnation.clear();
    for (int worker = 0; worker < workers.size(); worker++) {
      // A process that was bound again is also the last worker of its earlier slot.
      long incarnation = workers.get(worker).getIncarnation();
      if (context.getPlacement().isLive(worker) || !workersByIncarnation.containsKey(incarnation)) {
        workersByIncarnation.put(incarnation, worker);
      }
    }
  }

  /** Returns the cause of the last failed operation, or an empty string after a success. */
  String getWaitReason() {
    return waitReason;
  }

  /** Returns the length of the largest block whose write has failed recently, or 0. */
  long getUnwritableBlockBytes() {
    return loop.nanoTime() - writeFailureNanos < WRITE_FAILURE_EXPIRY.toNanos()
        ? unwritableBlockBytes
        : 0;
  }

  private void recordWriteFailure(long blockBytes) {
    if (blockBytes >= getUnwritableBlockBytes()) {
      unwritableBlockBytes = blockBytes;
      writeFailureNanos = loop.nanoTime();
    }
  }

  @Override
  public BlockId createBlockId(long sequence) {
    return BlockId.newBuilder()
        .setScope(context.getAssignment().getAttemptId())
        .setSequence(sequence)
        .setWriter(context.getPlacement().getBlockWriter(context.getWorkerIndex()))
        .setIndex(nextBlockIndex++)
        .build();
  }

  @Override
  public int chooseReplicaWorker(int owner, int ordinal) {
    return replicaChooser.chooseWorker(owner, ordinal, context.getPlacement());
  }

  @Override
  public Cancellable write(
      BlockId id, MemorySegment content, int[] preferredWorkers, Consumer<BlockRef> onDurable) {
    return writeContent(id, BlockContent.ofMemory(content), preferredWorkers, onDurable);
  }

  @Override
  public Cancellable writeContent(
      BlockId id, BlockContent content, int[] preferredWorkers, Consumer<BlockRef> onDurable) {
    long startNanos = loop.nanoTime();
    return startWrite(
        store::write,
        id,
        content,
        preferredWorkers,
        block -> {
          traceIfSlow("write", block, startNanos);
          onDurable.accept(block);
        });
  }

  private void traceIfSlow(String operationName, BlockRef block, long startNanos) {
    Duration duration = Duration.ofNanos(loop.nanoTime() - startNanos);
    if (duration.compareTo(MIN_TRACED_DURATION) >= 0) {
      activity.recordEvent(
          "slow block %s: %d bytes in %d ms, held by %s"
              .formatted(
                  operationName,
                  block.getLength(),
                  duration.toMillis(),
                  Arrays.stream(listHolderWorkers(block))
                      .mapToObj(worker -> workers.get(worker).getNodeId())
                      .toList()));
    }
  }

  @Override
  public Cancellable writeInBackground(
      BlockRef block, BlockContent content, int[] preferredWorkers, Consumer<BlockRef> onDurable) {
    return startWrite(
        (_, segment, candidates, onWritten, onFailure) ->
            store.writeInBackground(block, segment, candidates, onWritten, onFailure),
        block.getId(),
        content,
        preferredWorkers,
        onDurable);
  }

  @Override
  public boolean isAwaitingReplica(BlockId id) {
    return store.isWritingInBackground(id);
  }

  private Cancellable startWrite(
      WriteMethod method,
      BlockId id,
      BlockContent content,
      int[] preferredWorkers,
      Consumer<BlockRef> onDurable) {
    // The store would reject the block too, but this class retries its failures.
    BlockClient.checkBlockLength(content.getSegment().byteSize());
    AttemptLoop.Operation operation = loop.startOperation();
    tryWrite(method, operation, id, content, preferredWorkers.clone(), onDurable);
    return operation;
  }

  private void tryWrite(
      WriteMethod method,
      AttemptLoop.Operation operation,
      BlockId id,
      BlockContent content,
      int[] preferredWorkers,
      Consumer<BlockRef> onDurable) {
    int self = context.getWorkerIndex();
    int firstOrdinal = context.getRandom().nextInt(workers.size());
    IntStream spares =
        IntStream.range(firstOrdinal, firstOrdinal + SPARE_CANDIDATE_COUNT)
            .map(ordinal -> chooseReplicaWorker(self, ordinal));
    IntStream candidates =
        IntStream.concat(
            Arrays.stream(preferredWorkers), IntStream.concat(IntStream.of(self), spares));
    if (getUnwritableBlockBytes() > 0) {
      // With two failure domains, one copy must be in this worker's, even if its own disk is full.
      candidates = IntStream.concat(candidates, streamOwnDomainWorkers(firstOrdinal));
    }
    operation.setStep(
        method.write(
            id,
            content.getSegment(),
            listLiveWorkers(sortLeavingLast(candidates.distinct())),
            block -> {
              waitReason = "";
              int remoteCopyCount = block.getHoldersCount() - (store.hasBlock(id) ? 1 : 0);
              activity.recordBlockTransfer(block.getLength() * remoteCopyCount);
              verifyContent(content, () -> operation.complete(onDurable, block));
            },
            cause -> {
              verifyContent(content, () -> {});
              recordWriteFailure(content.getSegment().byteSize());
              int[] nextWorkers = appendHolders(preferredWorkers, cause);
              retryLater(
                  operation,
                  cause,
                  () -> tryWrite(method, operation, id, content, nextWorkers, onDurable));
            }));
  }

  private IntStream sortLeavingLast(IntStream slots) {
    return slots
        .boxed()
        .sorted(Comparator.comparing(context.getPlacement()::isLeaving))
        .mapToInt(slot -> slot);
  }

  /** A retry draws other spares, each of which would otherwise get one more copy. */
  private int[] appendHolders(int[] preferredWorkers, Throwable failure) {
    IntStream holders =
        PartialSuccessException.listHolders(failure).stream()
            .mapToInt(workers::indexOf)
            .filter(slot -> slot >= 0);
    return IntStream.concat(Arrays.stream(preferredWorkers), holders).distinct().toArray();
  }

  private IntStream streamOwnDomainWorkers(int firstOrdinal) {
    String domain = workers.get(context.getWorkerIndex()).getFailureDomain();
    return IntStream.range(firstOrdinal, firstOrdinal + workers.size())
        .map(ordinal -> ordinal % workers.size())
        .filter(worker -> workers.get(worker).getFailureDomain().equals(domain))
        .limit(SPARE_CANDIDATE_COUNT);
  }

  /** A write of a damaged mapping either stores other bytes or fails on every retry. */
  private void verifyContent(BlockContent content, Runnable onIntact) {
    if (content.isMapped()) {
      context.runBlocking(() -> content.decodeVerified(Function.identity()), _ -> onIntact.run());
    } else {
      onIntact.run();
    }
  }

  @Override
  public Cancellable read(BlockRef block, Consumer<MemorySegment> onContent) {
    return startRead(
        store::read,
        block,
        () -> restartWithoutHolder(block),
        content -> {
          recordRead(block, content);
          onContent.accept(content);
        });
  }

  @Override
  public Cancellable mapBlock(BlockRef block, Consumer<BlockContent> onContent) {
    return mapBlock(block, onContent, () -> restartWithoutHolder(block));
  }

  @Override
  public Cancellable mapBlock(
      BlockRef block, Consumer<BlockContent> onContent, Runnable onNoHolder) {
    long startNanos = loop.nanoTime();
    return startRead(
        (_, holders, onRead, onFailure) ->
            store.mapBlock(block, holders, onDamagedMapping, onRead, onFailure),
        block,
        onNoHolder,
        (BlockContent content) -> {
          recordRead(block, content.getSegment());
          traceIfSlow("mapping", block, startNanos);
          onContent.accept(content);
        });
  }

  @Override
  public void reportDamagedMapping() {
    onDamagedMapping.run();
  }

  private void recordRead(BlockRef block, MemorySegment content) {
    activity.recordBlockTransfer(store.hasBlock(block.getId()) ? 0 : content.byteSize());
  }

  private <T> Cancellable startRead(
      ReadMethod<T> method, BlockRef block, Runnable onNoHolder, Consumer<T> onContent) {
    AttemptLoop.Operation operation = loop.startOperation();
    tryRead(
        method,
        operation,
        block,
        listLiveWorkers(Arrays.stream(listHolderWorkers(block))),
        onNoHolder,
        onContent);
    return operation;
  }

  private <T> void tryRead(
      ReadMethod<T> method,
      AttemptLoop.Operation operation,
      BlockRef block,
      List<WorkerInfo> holders,
      Runnable onNoHolder,
      Consumer<T> onContent) {
    BlockId id = block.getId();
    if (holders.isEmpty() && !store.hasBlock(id)) {
      locateAndRead(method, operation, block, onNoHolder, onContent);
      return;
    }
    operation.setStep(
        method.read(
            block,
            holders,
            content -> {
              waitReason = "";

              operation.complete(onContent, content);
            },
            cause ->
                retryLater(
                    operation,
                    cause,
                    () -> locateAndRead(method, operation, block, onNoHolder, onContent))));
  }

  private <T> void locateAndRead(
      ReadMethod<T> method,
      AttemptLoop.Operation operation,
      BlockRef block,
      Runnable onNoHolder,
      Consumer<T> onContent) {
    operation.setStep(
        host.locateBlock(
            block,
            holders -> {
              if (holders.isEmpty()) {
                operation.complete(Runnable::run, onNoHolder);
              } else {
                tryRead(method, operation, block, holders, onNoHolder, onContent);
              }
            }));
  }

  /** The leader decides whether to wait for a holder, recompute or fail the job. */
  private void restartWithoutHolder(BlockRef block) {
    context.restartStage("a block of scope " + block.getId().getScope() + " has no live holder");
  }

  @Override
  public Cancellable fetchBlock(BlockRef block, Runnable onLocal) {
    return fetcher.fetchBlock(block, onLocal);
  }

  private void retryLater(AttemptLoop.Operation operation, Throwable cause, Runnable retry) {
    long nowNanos = loop.nanoTime();
    if (!JobFailures.isOutOfMemory(cause)) {
      allocationFailureNanos.remove(operation);
    } else if (nowNanos - allocationFailureNanos.computeIfAbsent(operation, _ -> nowNanos)
        > ALLOCATION_TIMEOUT.toNanos()) {
      context.failJob(cause);
      return;
    }
    waitReason = String.valueOf(cause.getMessage());
    LOG.warn(
        "retrying a block operation of job {}: {}", context.getAssignment().getJobId(), waitReason);
    operation.setStep(loop.schedule(RETRY_DELAY, retry));
  }

  @Override
  public boolean isLocal(BlockId id) {
    return store.hasBlock(id);
  }

  @Override
  public int[] listHolderWorkers(BlockRef block) {
    return block.getHoldersList().stream()
        .mapToInt(incarnation -> workersByIncarnation.getOrDefault(incarnation, -1))
        .filter(worker -> worker >= 0)
        .toArray();
  }

  private List<WorkerInfo> listLiveWorkers(IntStream workerIndexes) {
    return workerIndexes.filter(context.getPlacement()::isLive).mapToObj(workers::get).toList();
  }
}
