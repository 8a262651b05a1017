package io.stagger.worker.node;

import io.stagger.storage.BlockStore;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Copies the blocks of a slot to the local disk, a few at a time and in the order of request. */
final class BlockFetcher {
  private static final int MAX_RUNNING_COUNT = 3;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** A running import or repair may deliver a block before its turn. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** The result of one try to copy a block. */
  enum Outcome {
    SYNCED,
    /** The transfer has failed, or the block is not committed yet. */
    FAILED,
    NO_LIVE_HOLDER
  }

  private static final class Fetch {
    private final BlockRef block;
    private final AttemptLoop.Operation operation;
    private final Runnable onLocal;
    private boolean isRunning;

    Fetch(BlockRef block, AttemptLoop.Operation operation, Runnable onLocal) {
      this.block = block;
      this.operation = operation;
      this.onLocal = onLocal;
    }
  }

  private final AttemptLoop loop;
  private final AttemptHost host;
  private final BlockStore store;
  private final ActivityRecorder activity;
  private final Consumer<BlockRef> onUnavailable;
  private final List<Fetch> fetches = new ArrayList<>();
  private boolean isPollScheduled;

  BlockFetcher(
      AttemptLoop loop,
      AttemptHost host,
      BlockStore store,
      ActivityRecorder activity,
      Consumer<BlockRef> onUnavailable) {
    this.loop = loop;
    this.host = host;
    this.store = store;
    this.activity = activity;
    this.onUnavailable = onUnavailable;
  }

  Cancellable fetchBlock(BlockRef block, Runnable onLocal) {
    Fetch fetch = new Fetch(block, loop.startOperation(), onLocal);
    fetches.add(fetch);
    schedulePoll(Duration.ZERO);
    return () -> {
      fetches.remove(fetch);
      fetch.operation.cancel();
    };
  }

  private void schedulePoll(Duration delay) {
    if (!isPollScheduled && !fetches.isEmpty()) {
      isPollScheduled = true;
      loop.schedule(
          delay,
          () -> {
            isPollScheduled = false;
            advanceFetches();
            schedulePoll(POLL_INTERVAL);
          });
    }
  }

  private void advanceFetches() {
    for (Fetch fetch : List.copyOf(fetches)) {
      // Without disk space, the stage reads the block from a holder into memory.
      if (store.hasBlock(fetch.block.getId()) || store.getFreeBytes() < fetch.block.getLength()) {
        fetches.remove(fetch);
        fetch.operation.complete(Runnable::run, fetch.onLocal);
      }
    }
    for (Fetch fetch : fetches.subList(0, Math.min(MAX_RUNNING_COUNT, fetches.size()))) {
      if (!fetch.isRunning) {
        fetch.isRunning = true;
        fetch.operation.setStep(
            host.copyBlock(
                fetch.block, outcome -> loop.runGuarded(() -> onOutcome(fetch, outcome))));
      }
    }
  }

  private void onOutcome(Fetch fetch, Outcome outcome) {
    switch (outcome) {
      case SYNCED -> {
        activity.recordBlockTransfer(fetch.block.getLength());
        advanceFetches();
        fetch.isRunning = false;
      }
      case FAILED -> loop.schedule(RETRY_DELAY, () -> fetch.isRunning = false);
      case NO_LIVE_HOLDER -> onUnavailable.accept(fetch.block);
    }
  }
}
