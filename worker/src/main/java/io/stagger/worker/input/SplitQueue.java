package io.stagger.worker.input;

import io.stagger.worker.input.proto.FileRange;
import io.stagger.worker.input.proto.InputMessage;
import io.stagger.worker.input.proto.StealGrant;
import io.stagger.worker.stage.PartitionGroups;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One member's unread splits. The member takes them from the head, and its peers steal from the
 * tail. A split is stolen at most once, so it is read exactly once.
 */
final class SplitQueue {
  private final Deque<FileRange> splits;

  private final Deque<FileRange> stolenSplits = new ArrayDeque<>();
  private final int initialSplitCount;
  private final int threadCount;

  /** The peers that can read some of these splits. */
  private final int[] thieves;

  private final BiPredicate<Integer, FileRange> canRead;
  private final BiConsumer<Integer, InputMessage> sender;

  /** The peers that may still have a split for this member, in the order of asking. */
  private final Deque<Integer> victims = new ArrayDeque<>();

  /** One for each steal request in flight. */
  private final Deque<Consumer<Optional<FileRange>>> waitingRequests = new ArrayDeque<>();

  private int startedSplitCount;
  private int grantCount;

  SplitQueue(
      List<FileRange> splits,
      int[] thieves,
      int[] victims,
      int threadCount,
      BiPredicate<Integer, FileRange> canRead,
      BiConsumer<Integer, InputMessage> sender) {
    this.splits = new ArrayDeque<>(splits);
    initialSplitCount = splits.size();
    this.threadCount = threadCount;
    this.thieves = thieves;
    this.canRead = canRead;
    this.sender = sender;
    IntStream.of(victims).forEach(this.victims::add);
    announceIfDrained();
  }

  /** Returns the other members in the row and column of {@code member} in the grid of groups. */
  static int[] listPeers(PartitionGroups groups, int member) {
    int[] row = groups.listMembers(groups.getGroup(member));
    IntStream column =
        IntStream.range(0, groups.getGroupCount())
            .flatMap(
                group -> IntStream.of(groups.listMembers(group)).skip(member - row[0]).limit(1));
    return IntStream.concat(IntStream.of(row), column).filter(peer -> peer != member).toArray();
  }

  /** Calls {@code onResult} with a split, or with none once no peer has one left. */
  void requestSplit(Consumer<Optional<FileRange>> onResult) {
    if (!splits.isEmpty()) {
      FileRange split = splits.removeFirst();
      startedSplitCount++;
      announceIfDrained();
      onResult.accept(Optional.of(split));
    } else if (!stolenSplits.isEmpty()) {
      onResult.accept(Optional.of(stolenSplits.removeFirst()));
    } else if (victims.isEmpty()) {
      onResult.accept(Optional.empty());
    } else {
      waitingRequests.add(onResult);
      victims.addLast(victims.removeFirst());
      sender.accept(victims.getLast(), InputMessage.newBuilder().setStealRequest(true).build());
    }
  }

  void onMessage(int peer, InputMessage message) {
    if (message.hasStealRequest()) {
      sender.accept(peer, answerStealRequest(peer));
    } else if (message.hasStealGrant()) {
      stolenSplits.addAll(message.getStealGrant().getSplitsList());
      requestSplit(waitingRequests.removeFirst());
    } else {
      victims.removeFirstOccurrence(peer);
      if (message.hasStealDenial()) {
        requestSplit(waitingRequests.removeFirst());
      }
    }
  }

  private InputMessage answerStealRequest(int peer) {
    int maxSplitCount = computeGrantSize();
    Deque<FileRange> granted = new ArrayDeque<>();
    Iterator<FileRange> iterator = splits.descendingIterator();
    while (iterator.hasNext() && granted.size() < maxSplitCount) {
      FileRange split = iterator.next();
      if (canRead.test(peer, split)) {
        iterator.remove();
        granted.addFirst(split);
      }
    }
    if (granted.isEmpty()) {
      return InputMessage.newBuilder().setStealDenial(true).build();
    }
    grantCount++;
    announceIfDrained();
    return InputMessage.newBuilder()
        .setStealGrant(StealGrant.newBuilder().addAllSplits(granted))
        .build();
  }

  /**
   * A slow member also answers slowly, so one grant has a thread's whole share of the remaining
   * splits. A thief has finished its own splits, which gives this member's relative speed.
   */
  private int computeGrantSize() {
    double relativeSpeed = (double) startedSplitCount / Math.max(1, initialSplitCount);
    int unservedThreadCount = Math.max(1, thieves.length * threadCount - grantCount);
    return (int) Math.ceil(splits.size() / (unservedThreadCount + relativeSpeed * threadCount));
  }

  private void announceIfDrained() {
    if (splits.isEmpty()) {
      for (int peer : thieves) {
        sender.accept(peer, InputMessage.newBuilder().setDrained(true).build());
      }
    }
  }
}
