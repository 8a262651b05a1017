package io.stagger.benchmarks.transport;

import io.stagger.storage.BlockStore;
import io.stagger.storage.disk.FileDisk;
import io.stagger.storage.replication.ReplicatedBlockStore;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.ThreadTaskPool;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Every store writes blocks to itself and to one peer, as an import does. Arguments: a credentials
 * directory, a data directory that the caller deletes, the store count, the number of blocks per
 * store, and the block length.
 */
public final class ReplicationBenchmark {
  private record Member(BenchmarkNode node, BlockStore store, WorkerInfo info) {}

  private ReplicationBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    ClusterCredentials credentials = ClusterCredentials.load(Path.of(arguments[0]));
    List<Member> members = new ArrayList<>();
    for (int i = 0; i < Integer.parseInt(arguments[2]); i++) {
      members.add(startMember(credentials, Path.of(arguments[1]), "store-" + i));
    }
    byte[] bytes = new byte[Integer.parseInt(arguments[4])];
    new SplittableRandom(1).nextBytes(bytes);
    MemorySegment content = Arena.ofAuto().allocateFrom(ValueLayout.JAVA_BYTE, bytes);

    var timer = new PhaseTimer();
    List<CompletableFuture<Boolean>> writes = new ArrayList<>();
    for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
      for (Member writer : members) {
        var candidates = new ArrayList<>(members.stream().map(Member::info).toList());
        candidates.remove(writer.info());
        Collections.rotate(candidates, -index - members.indexOf(writer));
        candidates.addFirst(writer.info());
        BlockId id = BlockId.newBuilder().setIndex(writes.size()).build();
        writes.add(startWrite(writer, id, content, candidates));
      }
    }
    long replacedCount = writes.stream().filter(write -> !write.join()).count();
    timer.finishPhase(writes.size() + " blocks, " + replacedCount + " moved by a hedge");
  }

  /** The result is whether the first two candidates hold the block. */
  private static CompletableFuture<Boolean> startWrite(
      Member writer, BlockId id, MemorySegment content, List<WorkerInfo> candidates) {
    List<Long> preferred = candidates.stream().limit(2).map(WorkerInfo::getIncarnation).toList();
    BlockStore store = writer.store();
    return writer
        .node()
        .startAction(result ->
            store.write(
                id,
                content,
                candidates,
                block -> result.complete(block.getHoldersList().equals(preferred)),
                result::completeExceptionally));
  }

  private static Member startMember(ClusterCredentials credentials, Path directory, String name)
      throws IOException {
    BenchmarkNode node = BenchmarkNode.start(credentials, "127.0.0.1");
    var store =
        new ReplicatedBlockStore(
            node.eventLoop(),
            new ThreadTaskPool("disk", 12, node.eventLoop()),
            node.network(),
            FileDisk.open(directory.resolve(name)),
            new SplittableRandom());
    node.startAction(
            ready -> store.start(() -> ready.complete(true), _ -> {}, ready::completeExceptionally))
        .join();
    Peer peer = node.network().getLocalPeer();
    return new Member(
        node,
        store,
        WorkerInfo.newBuilder()
            .setNodeId(name)
            .setFailureDomain(name)
            .setHost(peer.host())
            .setPort(peer.port())
            .setIncarnation(peer.incarnation())
            .build());
  }
}
