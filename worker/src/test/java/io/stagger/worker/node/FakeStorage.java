package io.stagger.worker.node;

import io.stagger.simulation.SimulatedProcess;
import io.stagger.storage.BlockContent;
import io.stagger.storage.BlockStore;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.Cancellable;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The blocks of all simulated workers in one map. Operations skip paused and killed workers. */
final class FakeStorage {
  private record Block(MemorySegment content, List<WorkerInfo> holders) {}

  private final RandomGenerator random;
  private final Map<WorkerInfo, BooleanSupplier> computeProbes = new LinkedHashMap<>();
  private final Map<BlockId, Block> blocks = new LinkedHashMap<>();

  private final Map<WorkerInfo, SimulatedProcess> processes = new HashMap<>();

  boolean isOutOfMemory;

  FakeStorage(RandomGenerator random) {
    this.random = random;
  }

  BlockStore createStore(WorkerInfo worker, SimulatedProcess process) {
    processes.put(worker, process);
    return new Store(worker, process);
  }

  BlockRef putBlock(BlockId id, MemorySegment content, List<WorkerInfo> holders) {
    MemorySegment copy = Arena.ofAuto().allocate(content.byteSize(), 64).copyFrom(content);
    blocks.put(id, new Block(copy.asReadOnly(), holders));
    return BlockRef.newBuilder()
        .setId(id)
        .setLength(content.byteSize())
        .addAllHolders(holders.stream().map(WorkerInfo::getIncarnation).toList())
        .build();
  }

  MemorySegment getContent(BlockId id) {
    return blocks.get(id).content();
  }

  List<WorkerInfo> listHolders(BlockId id) {
    return blocks.containsKey(id) ? blocks.get(id).holders() : List.of();
  }

  private boolean isResponsive(WorkerInfo worker) {
    return processes.get(worker).isAlive() && !processes.get(worker).isPaused();
  }

  private final class Store implements BlockStore {
    private final WorkerInfo worker;
    private final SimulatedProcess process;

    /** These are written one at a time, while neither holder computes. */
    private final List<BlockId> backgroundBlocks = new ArrayList<>();

    Store(WorkerInfo worker, SimulatedProcess process) {
      this.worker = worker;
      this.process = process;
    }

    @Override
    public Cancellable write(
        BlockId id,
        MemorySegment content,
        List<WorkerInfo> candidates,
        Consumer<BlockRef> onDurable,
        Consumer<Throwable> onFailure) {
      return runLater(() -> {
        Map<String, WorkerInfo> byDomain = new LinkedHashMap<>();
        candidates.stream()
            .filter(candidate -> isResponsive(candidate))
            .forEach(candidate -> byDomain.putIfAbsent(candidate.getFailureDomain(), candidate));
        if (byDomain.size() < DURABLE_COPY_COUNT) {
          onFailure.accept(new IllegalStateException("too few candidates answer"));
        } else {
          onDurable.accept(
              putBlock(id, content, byDomain.values().stream().limit(DURABLE_COPY_COUNT).toList()));
        }
      });
    }

    @Override
    public Cancellable writeInBackground(
        BlockRef block,
        MemorySegment content,
        List<WorkerInfo> candidates,
        Consumer<BlockRef> onDurable,
        Consumer<Throwable> onFailure) {
      backgroundBlocks.add(block.getId());
      var attempt =
          new Runnable() {
            Cancellable step = () -> {};

            @Override
            public void run() {
              boolean isDeferred =
                  !backgroundBlocks.getFirst().equals(block.getId())
                      || candidates.stream()
                          .limit(DURABLE_COPY_COUNT)
                          .anyMatch(candidate ->
                              isResponsive(candidate)
                                  && computeProbes.get(candidate).getAsBoolean());
              step =
                  isDeferred
                      ? runLater(this)
                      : write(
                          block.getId(),
                          content,
                          candidates,
                          onDurable.andThen(_ -> backgroundBlocks.remove(block.getId())),
                          onFailure.andThen(_ -> backgroundBlocks.remove(block.getId())));
            }
          };
      attempt.run();
      return () -> {
        attempt.step.cancel();
        backgroundBlocks.remove(block.getId());
      };
    }

    @Override
    public boolean isWritingInBackground(BlockId id) {
      return backgroundBlocks.contains(id);
    }

    @Override
    public void setComputeProbe(BooleanSupplier isComputing) {
      computeProbes.put(worker, isComputing);
    }

    @Override
    public Cancellable mapBlock(
        BlockRef block,
        List<WorkerInfo> holders,
        Runnable onDamage,
        Consumer<BlockContent> onContent,
        Consumer<Throwable> onFailure) {
      return read(
          block, holders, content -> onContent.accept(BlockContent.ofMemory(content)), onFailure);
    }

    @Override
    public Cancellable read(
        BlockRef block,
        List<WorkerInfo> holders,
        Consumer<MemorySegment> onContent,
        Consumer<Throwable> onFailure) {
      return runLater(() -> {
        if (isOutOfMemory) {
          onFailure.accept(new OutOfMemoryError("Cannot reserve direct buffer memory"));
        } else if (listHolders(block.getId()).stream().anyMatch(holder -> isResponsive(holder))) {
          onContent.accept(getContent(block.getId()));
        } else {
          onFailure.accept(new IllegalStateException("no holder answers"));
        }
      });
    }

    private Cancellable runLater(Runnable action) {
      return process.schedule(Duration.ofNanos(random.nextLong(200_000, 4_000_000)), action);
    }

    @Override
    public List<BlockId> listUnreadableBlocks() {
      return List.of();
    }

    @Override
    public List<BlockRef> takeDisputedBlocks() {
      return List.of();
    }

    @Override
    public boolean hasBlock(BlockId id) {
      return listHolders(id).contains(worker);
    }

    @Override
    public List<BlockId> listBlocks() {
      return blocks.keySet().stream().filter(this::hasBlock).toList();
    }

    @Override
    public void start(
        Runnable onReady, Consumer<BlockId> onBlockLost, Consumer<Throwable> onFailure) {
      process.execute(onReady);
    }

    @Override
    public long getDiskId() {
      return worker.getIncarnation();
    }

    @Override
    public long getFreeBytes() {
      return 1L << 40;
    }

    @Override
    public void copyBlock(
        BlockRef block,
        List<WorkerInfo> holders,
        Runnable onSynced,
        Consumer<Throwable> onFailure) {
      read(
          block,
          holders,
          content -> {
            List<WorkerInfo> copies = new ArrayList<>(listHolders(block.getId()));
            copies.add(worker);
            blocks.put(block.getId(), new Block(content, copies));
            onSynced.run();
          },
          onFailure);
    }

    @Override
    public void verifyCopy(BlockRef block, Runnable onIntact) {
      if (hasBlock(block.getId())) {
        onIntact.run();
      }
    }

    @Override
    public void deleteBlock(BlockId id) {
      throw new UnsupportedOperationException("stages do not delete blocks");
    }
  }
}
