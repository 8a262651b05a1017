package io.stagger.worker.graphimport;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import io.stagger.worker.stage.StageBlocks;
import io.stagger.worker.stage.StageControl;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Caches and stores the blocks of one thread, and commits those of all threads through thread 0.
 */
final class ManifestCommitter {
  /** Metrics with this suffix take the minimum over the threads. All others take the sum. */
  static final String MINIMUM_SUFFIX = ".min";

  // The input listing has sequence 0.
  private static final long LAYOUT_SEQUENCE = 1;
  private static final long FINAL_SEQUENCE = 2;

  private record Block(ManifestEntry entry, int[] holders, Callable<MemorySegment> encoder) {}

  private final Topology topology;
  private final TaskExecutor executor;
  private final StageBlocks store;
  private final Map<BlockId, Object> jobCache;
  private final StageControl control;
  private final ShuffleThread thread;
  private final Function<Map<String, Double>, Manifest> template;
  private final List<Block> blocks = new ArrayList<>();
  private final JobSummary.Builder summary = JobSummary.newBuilder();

  ManifestCommitter(
      ShuffleThread thread,
      Topology topology,
      TaskExecutor executor,
      StageBlocks store,
      Map<BlockId, Object> jobCache,
      StageControl control,
      Function<Map<String, Double>, Manifest> template) {
    this.topology = topology;
    this.executor = executor;
    this.store = store;
    this.jobCache = jobCache;
    this.control = control;
    this.thread = thread;
    this.template = template;
  }

  /**
   * Adds a block of {@code partition}, and puts its {@code decoded} form in the job cache.
   *
   * @param ordinal the position of {@code partition} among those of this worker
   */
  BlockId addBlock(
      String role, int partition, int ordinal, Object decoded, Callable<MemorySegment> encoder) {
    int owner = topology.getLocalWorker();
    int[] holders = {owner, store.chooseReplicaWorker(owner, ordinal)};
    BlockId id = store.createBlockId(LAYOUT_SEQUENCE);
    ManifestEntry.Builder entry = ManifestEntry.newBuilder().setRole(role).addPartitions(partition);
    entry.getBlockBuilder().setId(id);
    for (int holder : holders) {
      entry.getBlockBuilder().addHolders(topology.getWorker(holder).getIncarnation());
    }
    jobCache.put(id, decoded);
    blocks.add(new Block(entry.build(), holders, encoder));
    return id;
  }

  void addMetrics(Map<String, Double> metrics) {
    summary.putAllMetrics(metrics);
  }

  /** Commits the intended holders of all blocks. This is a collective operation. */
  CompletableFuture<Void> commitLayout() {
    List<ManifestEntry> entries = blocks.stream().map(Block::entry).toList();
    return commitEntries(CommitKind.COMMIT_KIND_LAYOUT, LAYOUT_SEQUENCE, entries);
  }

  /** Stores all blocks and ends the stage. This is a collective operation. */
  CompletableFuture<Void> commitFinal() {
    List<ManifestEntry> entries = new ArrayList<>();
    List<CompletableFuture<?>> writes = new ArrayList<>();
    // One block at a time, so that the first tasks of iteration wait for at most one.
    CompletableFuture<MemorySegment> encoded =
        CompletableFuture.completedFuture(MemorySegment.NULL);
    for (Block block : blocks) {
      encoded = encoded.thenCompose(_ -> thread.compute("encode block", block.encoder));
      writes.add(writeBlock(block.entry, block.holders, encoded).thenAccept(entries::add));
    }
    blocks.clear();
    return CompletableFuture.allOf(writes.toArray(CompletableFuture[]::new))
        .thenCompose(_ -> commitEntries(CommitKind.COMMIT_KIND_FINAL, FINAL_SEQUENCE, entries));
  }

  private CompletableFuture<ManifestEntry> writeBlock(
      ManifestEntry entry, int[] holders, CompletableFuture<MemorySegment> encoded) {
    return encoded
        .thenCompose(content -> {
          CompletableFuture<BlockRef> durable = new CompletableFuture<>();
          store.write(entry.getBlock().getId(), content, holders, durable::complete);
          return durable;
        })
        .thenApply(block -> entry.toBuilder().setBlock(block).build());
  }

  private CompletableFuture<Void> commitEntries(
      CommitKind kind, long sequence, List<ManifestEntry> entries) {
    Manifest part = Manifest.newBuilder().addAllEntries(entries).setSummary(summary).build();
    CompletableFuture<List<Packet>> parts = thread.gather(ByteBuffer.wrap(part.toByteArray()));
    if (thread.getIndex() != 0) {
      return CompletableFuture.allOf(parts);
    }
    // On a compute thread, the merge would wait behind block encoding or iteration.
    return parts.thenAccept(packets ->
        executor.runBlocking(
            () -> mergeParts(sequence, packets),
            manifest -> control.commit(kind, manifest, this::checkCommitted)));
  }

  private void checkCommitted(boolean committed) {
    if (!committed) {
      control.restartStage("a block lost a holder before its manifest was committed");
    }
  }

  private Manifest mergeParts(long sequence, List<Packet> parts)
      throws InvalidProtocolBufferException {
    List<ManifestEntry> entries = new ArrayList<>();
    Map<String, Double> metrics = new TreeMap<>();
    for (Packet packet : parts) {
      Manifest part = Manifest.parseFrom(packet.content());
      entries.addAll(part.getEntriesList());
      part.getSummary()
          .getMetricsMap()
          .forEach((name, value) ->
              metrics.merge(
                  name, value, name.endsWith(MINIMUM_SUFFIX) ? Double::min : Double::sum));
    }
    entries.sort(Comparator.comparingInt(entry -> entry.getPartitions(0)));
    return template.apply(metrics).toBuilder()
        .setSequence(sequence)
        .addAllEntries(entries)
        .mergeSummary(JobSummary.newBuilder().putAllMetrics(metrics).build())
        .build();
  }
}
