package io.stagger.testing.simulator;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.core.Coordinator;
import io.stagger.coordinator.core.CoordinatorSettings;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.formats.location.FileAccess;
import io.stagger.simulation.SimulatedNetwork;
import io.stagger.simulation.SimulatedProcess;
import io.stagger.simulation.Simulator;
import io.stagger.storage.BlockClient;
import io.stagger.storage.replication.RemoteBlockClient;
import io.stagger.storage.replication.ReplicatedBlockStore;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.RelayingNetwork;
import io.stagger.transport.proto.HaltReport;
import io.stagger.transport.proto.MountTable;
import io.stagger.transport.runtime.TaskPool;
import io.stagger.worker.StageFactory;
import io.stagger.worker.health.WaitMeter;
import io.stagger.worker.node.CpuClock;
import io.stagger.worker.node.ObservedHistory;
import io.stagger.worker.node.WorkerEnvironment;
import io.stagger.worker.node.WorkerNode;
import io.stagger.worker.node.WorkerSettings;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machines of one simulation, each of which can crash and restart. */
final class SimulatedCluster {
  private static final int COORDINATOR_COUNT = 3;

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final SimulatedConsensus consensus;
  private final RandomGenerator random;
  private final Shape shape;
  private final List<CoordinatorSlot> coordinators = new ArrayList<>();
  private final List<WorkerSlot> workers = new ArrayList<>();
  private final Set<WorkerSlot> corruptedWorkers = new LinkedHashSet<>();

  private Consumer<String> beforeTask = _ -> {};
  private Runnable beforeComputeTask = () -> {};
  private Function<StageContext, Stage> stageFactory = StageFactory::createStage;

  /** 0 draws the count at each start. */
  private int threadCount;

  private final Set<String> localDirectories = new HashSet<>();

  /** Workers are spread over the failure domains in turn. */
  record Shape(
      CoordinatorSettings settings, int domainCount, int workerCount, long workerMemoryBytes) {
    static Shape drawShape(RandomGenerator random) {
      CoordinatorSettings settings =
          new CoordinatorSettings(Duration.ofSeconds(random.nextInt(2, 11)), random.nextInt(1, 4));
      int domainCount = random.nextInt(2, 8);
      return new Shape(
          settings,
          domainCount,
          domainCount + (random.nextBoolean() ? 0 : random.nextInt(5)),
          3L << 30);
    }

    /** Draws a shape with so many workers that an export uses relays. */
    static Shape drawLargeShape(RandomGenerator random) {
      Shape shape = drawShape(random);
      return new Shape(
          shape.settings, shape.domainCount, random.nextInt(36, 42), shape.workerMemoryBytes);
    }
  }

  SimulatedCluster(
      Simulator simulator,
      Function<RandomGenerator, Shape> chooseShape,
      Consumer<byte[]> onCommit) {
    this.simulator = simulator;
    network = new SimulatedNetwork(simulator);
    consensus = new SimulatedConsensus(simulator, network, onCommit);
    random = simulator.createRandom();
    shape = chooseShape.apply(random);
    simulator.addInvariant(() -> corruptedWorkers.forEach(WorkerSlot::observeCorruptedFiles));
    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      coordinators.add(new CoordinatorSlot("coordinator-" + index));
    }
    for (int index = 0; index < shape.workerCount(); index++) {
      workers.add(new WorkerSlot("host-" + index % shape.domainCount(), index));
    }
  }

  /** {@code listener} gets a worker's host before each task that may use the host's files. */
  void setTaskListener(Consumer<String> listener) {
    beforeTask = listener;
  }

  /** Makes the workers report a disk of their own at {@code path}. All other paths are shared. */
  void addLocalDirectory(String path) {
    localDirectories.add(path);
    workers.forEach(WorkerSlot::reportMounts);
  }

  /** An exception of {@code listener} fails the compute task that it precedes. */
  void setComputeTaskListener(Runnable listener) {
    beforeComputeTask = listener;
  }

  /** Applies to the workers that start later. */
  void setStageFactory(Function<StageContext, Stage> factory) {
    stageFactory = factory;
  }

  /** Sets the compute threads of the workers that start later. */
  void setThreadCount(int count) {
    threadCount = count;
  }

  SimulatedConsensus getConsensus() {
    return consensus;
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  List<CoordinatorSlot> listCoordinators() {
    return List.copyOf(coordinators);
  }

  List<WorkerSlot> listWorkers() {
    return workers;
  }

  List<NodeSlot> listNodes() {
    return Stream.<NodeSlot>concat(coordinators.stream(), workers.stream()).toList();
  }

  /** Returns a coordinator that claims to lead, rightly or not, or any if none does. */
  CoordinatorSlot findLeader() {
    Collections.shuffle(coordinators, random);
    return coordinators.stream()
        .filter(CoordinatorSlot::claimsLeadership)
        .findFirst()
        .orElse(coordinators.getFirst());
  }

  /** An address and the successive processes that listen on it. */
  abstract class NodeSlot {
    private final String host;
    private final int port;
    private SimulatedProcess process = new SimulatedProcess(simulator);

    NodeSlot(String host, int port) {
      this.host = host;
      this.port = port;
      process.kill();
    }

    String getHost() {
      return host;
    }

    SimulatedProcess getProcess() {
      return process;
    }

    void startIfStopped() {
      if (!process.isAlive()) {
        process = new SimulatedProcess(simulator);
        startNode(network.attach(process, new Peer(host, port, random.nextLong())));
      }
    }

    abstract void startNode(Network endpoint);

    void losePower() {
      process.kill();
    }

    @Override
    public String toString() {
      return host + ":" + port;
    }
  }

  final class CoordinatorSlot extends NodeSlot {
    private SimulatedConsensus.@Nullable Replica replica;
    private @Nullable Coordinator coordinator;

    CoordinatorSlot(String host) {
      super(host, 0);
    }

    Coordinator getCoordinator() {
      return Objects.requireNonNull(coordinator);
    }

    ClusterService getService() {
      return Objects.requireNonNull(coordinator).getService();
    }

    ClusterState getState() {
      return Objects.requireNonNull(coordinator).getState();
    }

    private boolean claimsLeadership() {
      return getProcess().isAlive() && replica != null && replica.claimsLeadership();
    }

    @Override
    void startNode(Network endpoint) {
      SimulatedProcess loop = getProcess();
      replica = consensus.createReplica(getHost(), loop);
      BlockClient blockClient = new RemoteBlockClient(loop, loop.createTaskPool(2), endpoint);
      coordinator =
          new Coordinator(
              loop, endpoint, blockClient, replica, simulator.createRandom(), shape.settings());
      replica.start(coordinator);
    }
  }

  final class WorkerSlot extends NodeSlot {
    private int memoryReleaseCount;
    private final String nodeId;
    private final Set<String> damagedFiles = new HashSet<>();
    private final Set<String> corruptedUnsyncedFiles = new HashSet<>();
    private long memoryBytes = shape.workerMemoryBytes();
    private SimulatedDisk disk = new SimulatedDisk();
    private @Nullable String failureDomain;
    private @Nullable Path dataDirectory;
    private @Nullable WorkerNode node;
    private @Nullable HaltReport haltReport;
    private boolean isEphemeral;
    private int computeSlowdown = 1;

    WorkerSlot(String host, int index) {
      super(host, index);
      nodeId = "worker-" + index;
    }

    /** A file that a fault corrupted counts as a copy only from the event that syncs it. */
    private void observeCorruptedFiles() {
      if (!corruptedUnsyncedFiles.isEmpty()) {
        listNonEmptyFiles(disk.copy()).stream()
            .filter(corruptedUnsyncedFiles::remove)
            .forEach(damagedFiles::add);
        corruptedUnsyncedFiles.retainAll(disk.listFiles());
      }
    }

    /** Applies from the next start. */
    void setMemoryBytes(long byteCount) {
      memoryBytes = byteCount;
    }

    /** Applies from the next start. */
    void setFailureDomain(String name) {
      failureDomain = name;
    }

    /** Applies from the next start. */
    void setEphemeral(boolean isEphemeral) {
      this.isEphemeral = isEphemeral;
    }

    /** Unlike the slowdown of the process, this leaves the disk and block transfers fast. */
    void setComputeSlowdown(int factor) {
      computeSlowdown = factor;
    }

    /** Acts as SIGTERM does: the process exits once the leader permits it. */
    void requestStop() {
      SimulatedProcess process = getProcess();
      WorkerNode runningNode = Objects.requireNonNull(node);
      process.execute(() -> runningNode.requestStop(process::kill));
    }

    /** Ends a running process as an exhausted heap does: its successor gets its report. */
    void haltOnHeapExhaustion() {
      if (getProcess().isAlive()) {
        try {
          haltReport = HaltReport.parseFrom(Objects.requireNonNull(node).getEncodedHaltReport());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        getProcess().kill();
      }
    }

    SimulatedDisk getDisk() {
      return disk;
    }

    void replaceDisk(SimulatedDisk replacement) {
      damagedFiles.addAll(listSyncedFiles());
      disk = replacement;
    }

    void corruptFile(RandomGenerator chooser) {
      List<String> names = listNonEmptyFiles(disk);
      if (!names.isEmpty()) {
        String name = names.get(chooser.nextInt(names.size()));
        corruptedUnsyncedFiles.add(name);
        corruptedWorkers.add(this);
        disk.corruptFile(name, 0);
      }
    }

    int getMemoryReleaseCount() {
      return memoryReleaseCount;
    }

    /**
     * Lists the files that would survive a power loss, or that an injected fault may have
     * destroyed.
     */
    Set<String> listSyncedFiles() {
      Set<String> files = new HashSet<>(damagedFiles);
      files.addAll(listNonEmptyFiles(disk.copy()));
      return files;
    }

    /** Makes later processes store their applied output records in the real {@code directory}. */
    void setDataDirectory(Path directory) {
      dataDirectory = directory;
    }

    private static List<String> listNonEmptyFiles(SimulatedDisk disk) {
      List<String> files = new ArrayList<>();
      try {
        for (String name : disk.listFiles()) {
          if (disk.getFileSize(name) > 0) {
            files.add(name);
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return files;
    }

    @Override
    void losePower() {
      super.losePower();
      disk.losePower(random);
    }

    @Override
    void startNode(Network transport) {
      SimulatedProcess loop = getProcess();
      var relays = new RelayingNetwork(transport);
      var waitMeter = new WaitMeter(loop, () -> 0, () -> 0, relays);
      Network endpoint = waitMeter.getNetwork();
      WorkerEnvironment environment =
          new WorkerEnvironment(
              loop,
              CpuClock.NONE,
              new HostTaskPool(
                  loop.createScaledTaskPool(
                      threadCount > 0 ? threadCount : random.nextInt(1, 3), () -> computeSlowdown),
                  () -> {
                    beforeTask.accept(getHost());
                    beforeComputeTask.run();
                  }),
              new HostTaskPool(loop.createTaskPool(2), () -> beforeTask.accept(getHost())),
              endpoint,
              new ReplicatedBlockStore(
                  loop, loop.createTaskPool(4), endpoint, disk, simulator.createRandom()),
              FileAccess.createUnrestricted(),
              simulator.createRandom(),
              () -> memoryReleaseCount++);
      List<Peer> addresses =
          coordinators.stream()
              .map(slot -> new Peer(slot.getHost(), 0, Peer.ANY_INCARNATION))
              .toList();
      node =
          new WorkerNode(
              environment,
              new WorkerSettings(
                  nodeId,
                  Objects.requireNonNullElse(failureDomain, getHost()),
                  memoryBytes,
                  addresses,
                  dataDirectory,
                  isEphemeral),
              new ObservedHistory(disk, loop.createTaskPool(1)),
              waitMeter,
              relays,
              stageFactory,
              _ -> loop.kill());
      node.setPreviousHalt(haltReport);
      haltReport = null;
      reportMounts();
      node.start();
    }

    private void reportMounts() {
      MountTable.Builder mounts =
          MountTable.newBuilder()
              .putIdentitiesByPath("/", 0)
              .setVersion(1L + localDirectories.size());
      localDirectories.forEach(path -> mounts.putIdentitiesByPath(path, getHost().hashCode()));
      if (node != null) {
        node.setMounts(mounts.build());
      }
    }
  }

  private record HostTaskPool(TaskPool pool, Runnable beforeTask) implements TaskPool {
    @Override
    public int getThreadCount() {
      return pool.getThreadCount();
    }

    @Override
    public <T> void submit(Callable<T> task, Consumer<T> onResult, Consumer<Throwable> onFailure) {
      pool.submit(
          new Callable<T>() {
            @Override
            public T call() throws Exception {
              beforeTask.run();
              return task.call();
            }

            // The simulator derives a task's duration from its name.
            @Override
            public String toString() {
              return task.toString();
            }
          },
          onResult,
          onFailure);
    }
  }
}
