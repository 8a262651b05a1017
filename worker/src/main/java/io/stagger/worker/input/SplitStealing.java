package io.stagger.worker.input;

import io.stagger.worker.input.proto.FileRange;
import io.stagger.worker.input.proto.InputMessage;
import io.stagger.worker.input.proto.StealGrant;
import io.stagger.worker.stage.PartitionGroups;
import io.stagger.worker.stage.WorkQueue;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** The peers and messages of a {@link WorkQueue} of input splits. */
record SplitStealing(InputListing listing, BiConsumer<Integer, InputMessage> sender)
    implements WorkQueue.Peers<FileRange> {
  /** Returns the other workers in the row and column of {@code worker} in the grid of groups. */
  static int[] listPeers(PartitionGroups groups, int worker) {
    int[] row = groups.listWorkers(groups.getGroup(worker));
    IntStream column =
        IntStream.range(0, groups.getGroupCount())
            .flatMap(
                group -> IntStream.of(groups.listWorkers(group)).skip(worker - row[0]).limit(1));
    return IntStream.concat(IntStream.of(row), column).filter(peer -> peer != worker).toArray();
  }

  static void deliverMessage(WorkQueue<FileRange> queue, int peer, InputMessage message) {
    if (message.hasStealRequest()) {
      queue.onRequest(peer);
    } else if (message.hasStealGrant()) {
      queue.onGrant(peer, message.getStealGrant().getSplitsList());
    } else {
      queue.onDrained(peer);
    }
  }

  @Override
  public boolean canRunTask(int peer, FileRange split) {
    return listing.canRead(peer, split);
  }

  @Override
  public void sendRequest(int peer) {
    sender.accept(peer, InputMessage.newBuilder().setStealRequest(true).build());
  }

  @Override
  public void sendGrant(int peer, List<FileRange> splits) {
    StealGrant.Builder grant = StealGrant.newBuilder().addAllSplits(splits);
    sender.accept(peer, InputMessage.newBuilder().setStealGrant(grant).build());
  }

  @Override
  public void sendDrained(int peer) {
    sender.accept(peer, InputMessage.newBuilder().setDrained(true).build());
  }
}
