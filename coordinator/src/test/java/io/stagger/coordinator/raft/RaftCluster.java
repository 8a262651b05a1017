package io.stagger.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import io.stagger.coordinator.FreePorts;
import io.stagger.coordinator.core.term.ReplicatedLog;
import io.stagger.transport.netty.NettyEventLoop;
import io.stagger.transport.security.ClusterCredentials;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.NetUtils;
import org.awaitility.core.ConditionFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Members with real sockets and disks, whose state is the list of their applied entries. */
final class RaftCluster implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftCluster.class);

  static final Duration ELECTION_TIMEOUT = Duration.ofMillis(300);
  static final int SNAPSHOT_INTERVAL = 16;

  /** With an id after it, the entry that records a declared restore. */
  static final String RESTORE_PREFIX = "restore-";

  /** A running member. Trailing spaces pad an entry and are not part of the state. */
  static final class Member implements ReplicatedLog.StateMachine {
    final List<String> entries = new CopyOnWriteArrayList<>();
    final NettyEventLoop eventLoop = new NettyEventLoop("test-loop");
    final RatisLog log;
    volatile boolean leader;
    volatile Runnable beforeSnapshot = () -> {};

    Member(RaftSettings settings) throws IOException {
      log = new RatisLog(settings, eventLoop);
      var _ =
          log.getTermination()
              .exceptionally(cause -> {
                LOG.error("Member {} has terminated", settings.nodeId(), cause);
                return null;
              });
    }

    CompletableFuture<byte[]> appendEntry(String entry) {
      var reply = new CompletableFuture<byte[]>();
      eventLoop.execute(() ->
          log.appendEntry(entry.getBytes(UTF_8), reply::complete, reply::completeExceptionally));
      return reply;
    }

    CompletableFuture<List<String>> readEntries() {
      var reply = new CompletableFuture<List<String>>();
      eventLoop.execute(() ->
          log.awaitCurrentState(
              () -> reply.complete(List.copyOf(entries)), reply::completeExceptionally));
      return reply;
    }

    /** Idempotent, like the real state machine, so that a proposer can retry. */
    @Override
    public byte[] applyEntry(byte[] entry) {
      String text = new String(entry, UTF_8).stripTrailing();
      if (!entries.contains(text)) {
        entries.add(text);
      }
      return text.getBytes(UTF_8);
    }

    @Override
    public byte[] takeSnapshot() {
      beforeSnapshot.run();
      return String.join("\n", entries).getBytes(UTF_8);
    }

    @Override
    public void restoreSnapshot(byte[] snapshot) {
      entries.clear();
      entries.addAll(new String(snapshot, UTF_8).lines().toList());
    }

    @Override
    public void onLeadershipGained(long term) {
      leader = true;
    }

    @Override
    public void onLeadershipLost() {
      leader = false;
    }

    @Override
    public boolean hasRecordedRestore(long restoreId) {
      return entries.contains(RESTORE_PREFIX + restoreId);
    }

    @Override
    public List<ReplicatedLog.HistorySegment> listHistory(List<byte[]> unappliedEntries) {
      return Stream.concat(
              entries.stream(),
              unappliedEntries.stream().map(entry -> new String(entry, UTF_8).stripTrailing()))
          .distinct()
          .map(entry -> new ReplicatedLog.HistorySegment(entry.hashCode(), 0))
          .toList();
    }
  }

  private final Path root;
  private final Map<String, String> addresses = new TreeMap<>();
  private final Map<Integer, Member> members = new ConcurrentSkipListMap<>();
  private final ClusterCredentials credentials;

  /** Formats and starts {@code memberCount} members. */
  RaftCluster(Path root, int memberCount) throws IOException {
    this.root = root;
    credentials = generateCredentials("credentials");
    for (int index = 0; index < memberCount; index++) {
      assignNewAddress(index);
      RatisLog.format(getDirectory(index), "node-" + index);
    }
    startAll();
    waitUntilAllVote();
  }

  static ConditionFactory createWait() {
    return await().pollInterval(Duration.ofMillis(10)).atMost(Duration.ofSeconds(60));
  }

  static void waitUntil(Callable<Boolean> condition) {
    createWait().until(condition);
  }

  ClusterCredentials generateCredentials(String name) throws IOException {
    return ClusterCredentials.generate(Files.createDirectories(root.resolve(name)), List.of());
  }

  void assignNewAddress(int index) {
    addresses.put("node-" + index, "127.0.0.1:" + FreePorts.findPort());
  }

  int getPort(int index) {
    return NetUtils.createSocketAddr(addresses.get("node-" + index)).getPort();
  }

  Path getDirectory(int index) {
    return root.resolve("node-" + index);
  }

  Member getMember(int index) {
    return members.get(index);
  }

  void startAll() throws IOException {
    for (int index = 0; index < addresses.size(); index++) {
      startMember(index);
    }
  }

  void startMember(int index) throws IOException {
    startMember(index, false, credentials);
  }

  void startWithForcedVote(int index) throws IOException {
    startMember(index, true, credentials);
  }

  void startMember(int index, boolean forceVote, ClusterCredentials identity) throws IOException {
    startMember(index, createSettings(index, getDirectory(index), forceVote, identity));
  }

  /** Returns the settings of a member in {@code directory}, with the current addresses. */
  RaftSettings createSettings(int index, Path directory) {
    return createSettings(index, directory, false, credentials);
  }

  private RaftSettings createSettings(
      int index, Path directory, boolean forceVote, ClusterCredentials identity) {
    return new RaftSettings(
        "node-" + index,
        addresses,
        "127.0.0.1",
        directory,
        identity.createKeyManager(),
        identity.createTrustManager(),
        forceVote,
        ELECTION_TIMEOUT,
        SNAPSHOT_INTERVAL);
  }

  static RaftSettings withForcedVote(RaftSettings settings) {
    return new RaftSettings(
        settings.nodeId(),
        settings.addresses(),
        settings.listenHost(),
        settings.directory(),
        settings.keyManager(),
        settings.trustManager(),
        true,
        settings.electionTimeout(),
        settings.snapshotInterval());
  }

  void startMember(int index, RaftSettings settings) throws IOException {
    var member = new Member(settings);
    members.put(index, member);
    member.log.setStateMachine(member);
    member.log.start();
  }

  void stopMember(int index) throws IOException {
    Member member = members.remove(index);
    member.log.close();
    member.eventLoop.close();
  }

  void stopAll() throws IOException {
    for (int index : members.keySet()) {
      stopMember(index);
    }
  }

  Optional<Integer> findLeader() {
    return members.keySet().stream().filter(index -> members.get(index).leader).findAny();
  }

  int waitForLeader() {
    return createWait().until(this::findLeader, Optional::isPresent).orElseThrow();
  }

  void waitUntilAllVote() {
    waitUntil(() -> members.values().stream().allMatch(member -> member.log.getStatus().voting()));
  }

  void waitUntilAllHold(String... entries) {
    waitUntil(() ->
        members.values().stream().allMatch(member -> member.entries.equals(List.of(entries))));
  }

  /** Commits {@code entry}, retrying through elections. */
  void commitEntry(String entry) {
    createWait()
        .ignoreExceptions()
        .until(() -> getMember(findLeader().orElseThrow()).appendEntry(entry).join().length > 0);
  }

  /** Fails if a leader appears within several election timeouts. */
  void assertNoLeaderAppears() {
    assertNoLeaderAppears(ELECTION_TIMEOUT.multipliedBy(4));
  }

  void assertNoLeaderAppears(Duration duration) {
    await()
        .during(duration)
        .atMost(duration.plusSeconds(10))
        .failFast(() -> findLeader().isPresent())
        .until(() -> findLeader().isEmpty());
  }

  List<Path> listFiles(int index, String namePattern) throws IOException {
    // Unlike Files.walk, this skips a file that a running member renames meanwhile.
    return streamTree(getDirectory(index).toFile())
        .filter(file -> file.getName().matches(namePattern))
        .map(File::toPath)
        .sorted()
        .toList();
  }

  private static Stream<File> streamTree(File root) {
    return Stream.concat(
        Stream.of(root),
        Stream.ofNullable(root.listFiles())
            .flatMap(Arrays::stream)
            .flatMap(RaftCluster::streamTree));
  }

  void wipeDisk(int index) throws IOException {
    FileUtils.deleteFully(getDirectory(index));
  }

  Path copyDisk(int index) throws IOException {
    Path copy = root.resolve("copy-" + index);
    for (Path file : listFiles(index, ".*")) {
      Files.copy(file, copy.resolve(getDirectory(index).relativize(file)));
    }
    return copy;
  }

  void restoreDisk(int index, Path copy) throws IOException {
    wipeDisk(index);
    Files.move(copy, getDirectory(index));
  }

  @Override
  public void close() throws IOException {
    stopAll();
  }
}
