package io.stagger.worker.stage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One worker's unstarted tasks. The worker takes them from the head, and its peers steal from the
 * tail. A task is stolen at most once, and only by its owner's grant, so it runs exactly once.
 */
public final class WorkQueue<T> {
  /** The other workers. Each {@code send} method calls the matching method of the peer's queue. */
  public interface Peers<T> {
    boolean canRunTask(int peer, T task);

    void sendRequest(int peer);

    /** An empty list denies the request. */
    void sendGrant(int peer, List<T> tasks);

    void sendDrained(int peer);
  }

  private final Deque<T> tasks;
  private final Deque<T> stolenTasks = new ArrayDeque<>();
  private final int initialTaskCount;
  private final int threadCount;
  private final Peers<T> peers;

  /** The peers that can run some of these tasks. */
  private final int[] thieves;

  /** The peers that may still have a task for this worker, in the order of asking. */
  private final Deque<Integer> victims = new ArrayDeque<>();

  /** One for each steal request in flight. */
  private final Deque<Consumer<Optional<T>>> waitingRequests = new ArrayDeque<>();

  private int startedTaskCount;
  private int grantCount;

  public WorkQueue(List<T> tasks, int[] thieves, int[] victims, int threadCount, Peers<T> peers) {
    this.tasks = new ArrayDeque<>(tasks);
    initialTaskCount = tasks.size();
    this.threadCount = threadCount;
    this.thieves = thieves.clone();
    this.peers = peers;
    IntStream.of(victims).forEach(this.victims::add);
    announceIfDrained();
  }

  /** Calls {@code onResult} with a task, or with none once no peer has one left. */
  public void requestTask(Consumer<Optional<T>> onResult) {
    if (!tasks.isEmpty()) {
      T task = tasks.removeFirst();
      startedTaskCount++;
      announceIfDrained();
      onResult.accept(Optional.of(task));
    } else if (!stolenTasks.isEmpty()) {
      onResult.accept(Optional.of(stolenTasks.removeFirst()));
    } else if (victims.isEmpty()) {
      onResult.accept(Optional.empty());
    } else {
      waitingRequests.add(onResult);
      victims.addLast(victims.removeFirst());
      peers.sendRequest(victims.getLast());
    }
  }

  public void onRequest(int peer) {
    int maxTaskCount = computeGrantSize();
    Deque<T> granted = new ArrayDeque<>();
    Iterator<T> iterator = tasks.descendingIterator();
    while (iterator.hasNext() && granted.size() < maxTaskCount) {
      T task = iterator.next();
      if (peers.canRunTask(peer, task)) {
        iterator.remove();
        granted.addFirst(task);
      }
    }
    if (!granted.isEmpty()) {
      grantCount++;
      announceIfDrained();
    }
    peers.sendGrant(peer, List.copyOf(granted));
  }

  public void onGrant(int peer, List<T> granted) {
    if (granted.isEmpty()) {
      onDrained(peer);
    }
    stolenTasks.addAll(granted);
    requestTask(waitingRequests.removeFirst());
  }

  public void onDrained(int peer) {
    victims.removeFirstOccurrence(peer);
  }

  /**
   * A slow worker also answers slowly, so one grant has a thread's whole share of the remaining
   * tasks. A thief has finished its own tasks, which gives this worker's relative speed.
   */
  private int computeGrantSize() {
    double relativeSpeed = (double) startedTaskCount / Math.max(1, initialTaskCount);
    int unservedThreadCount = Math.max(1, thieves.length * threadCount - grantCount);
    return (int) Math.ceil(tasks.size() / (unservedThreadCount + relativeSpeed * threadCount));
  }

  private void announceIfDrained() {
    if (tasks.isEmpty()) {
      IntStream.of(thieves).forEach(peers::sendDrained);
    }
  }
}
