package io.stagger.benchmarks.machines;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.benchmarks.profile.RecordingFiles;
import io.stagger.client.model.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link StepBarrier} of the first machine, which decides when another one is lost. */
final class BarrierServer implements StepBarrier {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  // Timeouts, in heartbeat intervals. The first two count from the median machine, so that a stall
  // of this machine or a long step drops no other.
  private static final int SILENCE_INTERVALS = 4;
  private static final int LATE_JOIN_INTERVALS = 20;
  private static final int TOTAL_SILENCE_INTERVALS = 60;

  private static final class Session {
    volatile @Nullable Socket socket;
    volatile @Nullable String stepValue;
    volatile String lastHeartbeat = "";
    volatile long lastLineNanos = System.nanoTime();
    volatile boolean isClosed;
  }

  private final String ownHost;
  private final long intervalNanos;
  private final Duration stepTimeout;
  private final Set<String> otherHosts;
  private final List<Reply> replies = new ArrayList<>();
  private final AtomicInteger changeCount = new AtomicInteger();
  private final PlanClock clock;
  private final RecordingFiles recordings;
  private final ServerSocket server;
  private final Map<String, Session> sessions = new ConcurrentHashMap<>();
  private volatile long lastJoinNanos = System.nanoTime();
  private volatile Set<String> liveHosts = Set.of();

  /** {@code stepTimeout} is how long after the median machine another may end a step. */
  BarrierServer(
      int port,
      List<String> hosts,
      Duration heartbeatInterval,
      Duration stepTimeout,
      PlanClock clock,
      RecordingFiles recordings)
      throws IOException {
    this.recordings = recordings;
    this.stepTimeout = stepTimeout;
    otherHosts = Set.copyOf(hosts.subList(1, hosts.size()));
    this.clock = clock;
    ownHost = hosts.getFirst();
    intervalNanos = heartbeatInterval.toNanos();
    otherHosts.forEach(host -> sessions.put(host, new Session()));
    server = new ServerSocket(port, hosts.size());
    Thread.ofPlatform().daemon().name("barrier").start(this::acceptConnections);
  }

  @Override
  public <T> List<T> gatherValues(T value, Class<T> type) throws IOException, InterruptedException {
    List<T> values = new ArrayList<>(List.of(value));
    for (String line : endStep(false)) {
      values.add(Json.parse(line.getBytes(UTF_8), type));
    }
    return values;
  }

  @Override
  public boolean broadcastDecision(boolean decision) throws IOException, InterruptedException {
    endStep(decision);
    return decision;
  }

  @Override
  public Set<String> getLiveHosts() {
    return liveHosts;
  }

  @Override
  public synchronized int getChangeCount() {
    return replies.isEmpty() ? 0 : replies.getLast().changeCount();
  }

  @Override
  public void recordLine(String line) throws IOException {
    recordings.writeLine(ownHost, line);
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (Session session : sessions.values()) {
      closeSocket(session);
    }
  }

  private List<String> endStep(boolean decision) throws IOException, InterruptedException {
    while (true) {
      waitForValues();
      synchronized (this) {
        // A replacement may have joined since the wait.
        if (sessions.values().stream().allMatch(session -> session.stepValue != null)) {
          return sendReplies(decision);
        }
      }
    }
  }

  private List<String> sendReplies(boolean decision) {
    Set<String> previousHosts = liveHosts;
    liveHosts =
        Stream.concat(Stream.of(ownHost), sessions.keySet().stream()).collect(Collectors.toSet());
    var reply =
        new Reply(
            liveHosts.equals(previousHosts) ? List.of() : List.copyOf(liveHosts),
            changeCount.get(),
            decision);
    replies.add(reply);
    byte[] replyLine = (Json.format(reply) + "\n").getBytes(UTF_8);
    List<String> values = new ArrayList<>();
    for (Session session : sessions.values()) {
      values.add(Objects.requireNonNull(session.stepValue));
      session.stepValue = null;
      try {
        Objects.requireNonNull(session.socket).getOutputStream().write(replyLine);
      } catch (IOException e) {
        session.isClosed = true;
      }
    }
    return values;
  }

  private void waitForValues() throws IOException, InterruptedException {
    long medianEndNanos = System.nanoTime();
    while (true) {
      List<Map.Entry<String, Session>> pending =
          sessions.entrySet().stream().filter(entry -> entry.getValue().stepValue == null).toList();
      if (pending.isEmpty()) {
        return;
      }
      if (2 * pending.size() > sessions.size()) {
        medianEndNanos = System.nanoTime();
      }
      long[] lineNanos =
          sessions.values().stream().mapToLong(session -> session.lastLineNanos).sorted().toArray();
      for (Map.Entry<String, Session> entry : pending) {
        Session session = entry.getValue();
        String reason = findLossReason(session, lineNanos[lineNanos.length / 2], medianEndNanos);
        if (reason != null && sessions.remove(entry.getKey(), session)) {
          clock.logEvent(
              "LOST machine %s: %s. %s".formatted(entry.getKey(), reason, session.lastHeartbeat));
          changeCount.incrementAndGet();
          closeSocket(session);
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private @Nullable String findLossReason(
      Session session, long medianLineNanos, long medianEndNanos) {
    long nowNanos = System.nanoTime();
    long silenceNanos = nowNanos - session.lastLineNanos;
    boolean hasJoined = session.socket != null;
    if (session.isClosed) {
      return "its connection has closed";
    }
    if (!hasJoined && medianLineNanos - lastJoinNanos > LATE_JOIN_INTERVALS * intervalNanos) {
      return "it has not joined";
    }
    if (silenceNanos > TOTAL_SILENCE_INTERVALS * intervalNanos
        || (hasJoined
            && medianLineNanos - session.lastLineNanos > SILENCE_INTERVALS * intervalNanos)) {
      return "it has been silent for %.0f s".formatted(silenceNanos / 1e9);
    }
    return nowNanos - medianEndNanos > stepTimeout.toNanos() ? "it has not ended the step" : null;
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = server.accept();
        Thread.startVirtualThread(() -> readConnection(socket));
      }
    } catch (IOException e) {
      // The plan has ended and closed the server socket.
    }
  }

  private void readConnection(Socket socket) {
    var session = new Session();
    try (socket) {
      socket.setTcpNoDelay(true);
      var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      String host = Objects.toString(reader.readLine());
      if (!otherHosts.contains(host)) {
        return;
      }
      session.socket = socket;
      addSession(host, session, socket);
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        session.lastLineNanos = System.nanoTime();
        if (line.startsWith(HEARTBEAT_PREFIX)) {
          session.lastHeartbeat = line.substring(HEARTBEAT_PREFIX.length());
        } else if (line.startsWith(RECORDING_PREFIX)) {
          recordings.writeLine(host, line.substring(RECORDING_PREFIX.length()));
        } else {
          session.stepValue = line;
        }
      }
    } catch (IOException e) {
      // The step that waits for this machine reports its loss.
    }
    session.isClosed = true;
  }

  /** Supersedes the host's earlier session, whose loss may not have been noticed yet. */
  private synchronized void addSession(String host, Session session, Socket socket)
      throws IOException {
    socket.getOutputStream().write((Json.format(replies) + "\n").getBytes(UTF_8));
    lastJoinNanos = System.nanoTime();
    session.lastLineNanos = lastJoinNanos;
    Session earlier = sessions.put(host, session);
    if (earlier == null || earlier.socket != null) {
      changeCount.incrementAndGet();
      clock.logEvent("JOINED machine " + host);
    }
    if (earlier != null) {
      closeSocket(earlier);
    }
  }

  private static void closeSocket(Session session) throws IOException {
    Socket socket = session.socket;
    if (socket != null) {
      socket.close();
    }
  }
}
