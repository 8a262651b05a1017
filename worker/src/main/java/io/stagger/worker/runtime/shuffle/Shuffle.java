package io.stagger.worker.runtime.shuffle;

import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.Messenger;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.runtime.proto.ExchangeHeader;
import io.stagger.worker.stage.StageControl;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The threads of one worker, and the numbering of all workers' threads. Confined to the event loop.
 */
public final class Shuffle {
  private final BitSet connectedWorkers = new BitSet();
  private final int workerIndex;
  private final Grid grid;
  private final Channel<ExchangeHeader> channel;
  private final LinkScheduler scheduler;
  private final List<ShuffleThread> localThreads = new ArrayList<>();
  private final Map<Integer, Exchange> exchanges = new HashMap<>();

  /** The first thread of each worker, followed by the thread count. */
  private final int[] firstThreads;

  private final boolean reassignsWork;
  private double[] workerSpeeds;

  public Shuffle(
      Topology topology,
      Messenger messenger,
      TaskExecutor executor,
      StageControl control,
      boolean reassignsWork) {
    int workerCount = topology.getWorkerCount();
    workerIndex = topology.getLocalWorker();
    channel = messenger.getChannel(Envelope.Channel.SHUFFLE);
    scheduler = new LinkScheduler(channel);
    this.reassignsWork = reassignsWork;
    workerSpeeds = new double[workerCount];
    Arrays.fill(workerSpeeds, 1);
    grid = new Grid(topology);
    firstThreads = new int[workerCount + 1];
    for (int worker = 0; worker < workerCount; worker++) {
      firstThreads[worker + 1] = firstThreads[worker] + topology.getWorker(worker).getThreadCount();
    }
    int endThread = firstThreads[workerIndex + 1];
    for (int from = firstThreads[workerIndex];
        from < endThread;
        from += Siblings.MAX_THREAD_COUNT) {
      int to = Math.min(endThread, from + Siblings.MAX_THREAD_COUNT);
      Siblings siblings = new Siblings(from, to - from);
      for (int thread = from; thread < to; thread++) {
        localThreads.add(new ShuffleThread(control, executor, this, siblings, thread));
      }
    }
    messenger.setReceiver(
        Envelope.Channel.SHUFFLE,
        ExchangeHeader.parser(),
        (_, header, payload) -> onMessage(header, payload));
  }

  private void onMessage(ExchangeHeader header, ByteBuffer payload) {
    if (header.hasFinalWorker()) {
      channel.send(header.getFinalWorker(), header.toBuilder().clearFinalWorker().build(), payload);
      return;
    }
    getExchange(header.getExchange(), header.getGather())
        .receiveMessage(header, payload.slice().order(ByteOrder.LITTLE_ENDIAN));
  }

  public List<ShuffleThread> getLocalThreads() {
    return localThreads;
  }

  public int getWorkerIndex() {
    return workerIndex;
  }

  public int getWorkerCount() {
    return firstThreads.length - 1;
  }

  public int getThreadCount() {
    return firstThreads[getWorkerCount()];
  }

  public int getFirstThread(int worker) {
    return firstThreads[worker];
  }

  public int getWorker(int thread) {
    int index = Arrays.binarySearch(firstThreads, thread);
    return index >= 0 ? index : -index - 2;
  }

  /** Returns the share of work that {@code thread} should get, relative to a healthy thread. */
  public double getThreadSpeed(int thread) {
    return workerSpeeds[getWorker(thread)];
  }

  double getWorkerSpeed(int worker) {
    return workerSpeeds[worker];
  }

  void updateSpeeds(List<Packet> measurements) {
    if (reassignsWork) {
      workerSpeeds = WorkerSpeeds.estimateSpeeds(this, measurements);
    }
  }

  /** Returns the workers to which a direct link was opened. */
  BitSet getConnectedWorkers() {
    return connectedWorkers;
  }

  Grid getGrid() {
    return grid;
  }

  LinkScheduler getScheduler() {
    return scheduler;
  }

  Exchange getExchange(int number, boolean isGather) {
    return exchanges.computeIfAbsent(number, _ -> new Exchange(this, number, isGather));
  }

  void removeExchange(int number) {
    exchanges.remove(number);
  }
}
