package io.stagger.worker.runtime.shuffle;

import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.runtime.Messenger;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.runtime.proto.ExchangeHeader;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.TuningSwitches;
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
  private final LinkScheduler scheduler;
  private final List<ShuffleThread> localThreads = new ArrayList<>();
  private final Map<Integer, Exchange> exchanges = new HashMap<>();

  /** The first thread of each worker, followed by the thread count. */
  private final int[] firstThreads;

  private final boolean reassignsWork;
  private double[] workerSpeeds;

  public Shuffle(
      StageContext context, Topology topology, Messenger messenger, TaskExecutor executor) {
    List<WorkerInfo> workers = context.getAssignment().getMembersList();
    int workerCount = workers.size();
    workerIndex = context.getWorkerIndex();
    scheduler = new LinkScheduler(messenger.getChannel(Envelope.Channel.SHUFFLE));
    JobSpec spec = context.getAssignment().getSpec();
    reassignsWork = TuningSwitches.allowsReassignment(spec);
    workerSpeeds = new double[workerCount];
    Arrays.fill(workerSpeeds, 1);
    grid = new Grid(topology);
    firstThreads = new int[workerCount + 1];
    for (int worker = 0; worker < workerCount; worker++) {
      firstThreads[worker + 1] = firstThreads[worker] + workers.get(worker).getThreadCount();
    }
    int endThread = firstThreads[workerIndex + 1];
    for (int from = firstThreads[workerIndex];
        from < endThread;
        from += Siblings.MAX_THREAD_COUNT) {
      int to = Math.min(endThread, from + Siblings.MAX_THREAD_COUNT);
      Siblings siblings = new Siblings(from, to - from);
      for (int thread = from; thread < to; thread++) {
        localThreads.add(new ShuffleThread(context, executor, this, siblings, thread));
      }
    }
    messenger.setReceiver(
        Envelope.Channel.SHUFFLE,
        ExchangeHeader.parser(),
        (_, header, payload) -> onMessage(header, payload));
  }

  private void onMessage(ExchangeHeader header, ByteBuffer payload) {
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
