package io.stagger.benchmarks.machines;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.client.model.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/** The {@link StepBarrier} of every machine but the first. Its first line is its host name. */
final class BarrierClient implements StepBarrier {
  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(300);
  private static final Path MEMORY_FILE = Path.of("/proc/meminfo");

  private final Socket socket;
  private final BufferedReader reader;
  private final Deque<Reply> missedReplies;
  private final CatchUpListener listener;
  private Set<String> liveHosts = Set.of();
  private int changeCount;

  /** Runs when a replacement has passed the steps that ended before it joined. */
  interface CatchUpListener {
    void finishCatchUp() throws IOException, InterruptedException;
  }

  BarrierClient(
      InetSocketAddress address, String host, Duration heartbeatInterval, CatchUpListener listener)
      throws IOException, InterruptedException {
    this.listener = listener;
    socket = connectWithRetries(address);
    socket.setTcpNoDelay(true);
    reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    writeLine(host);
    missedReplies = new ArrayDeque<>(List.of(readValue(Reply[].class)));
    Thread.ofPlatform().daemon().name("heartbeats").start(() -> sendHeartbeats(heartbeatInterval));
  }

  @Override
  public <T> List<T> gatherValues(T value, Class<T> type) throws IOException, InterruptedException {
    endStep(value);
    return List.of(value);
  }

  @Override
  public boolean broadcastDecision(boolean decision) throws IOException, InterruptedException {
    return endStep(decision).decision();
  }

  @Override
  public Set<String> getLiveHosts() {
    return liveHosts;
  }

  @Override
  public int getChangeCount() {
    return changeCount;
  }

  @Override
  public void recordLine(String line) throws IOException {
    writeLine(RECORDING_PREFIX + line);
  }

  boolean hasMissedSteps() {
    return !missedReplies.isEmpty();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private Reply endStep(Object value) throws IOException, InterruptedException {
    Reply reply = missedReplies.poll();
    if (reply == null) {
      writeLine(Json.format(value));
      reply = readValue(Reply.class);
    } else if (missedReplies.isEmpty()) {
      listener.finishCatchUp();
    }
    if (!reply.liveHosts().isEmpty()) {
      liveHosts = Set.copyOf(reply.liveHosts());
    }
    changeCount = reply.changeCount();
    return reply;
  }

  private <T> T readValue(Class<T> type) throws IOException {
    String line = reader.readLine();
    if (line == null) {
      throw new IOException("the first machine has ended its plan, or continues without this one");
    }
    return Json.parse(line.getBytes(UTF_8), type);
  }

  private void sendHeartbeats(Duration interval) {
    try {
      while (true) {
        writeLine(HEARTBEAT_PREFIX + describeMemory());
        Thread.sleep(interval);
      }
    } catch (IOException | InterruptedException e) {
      // The next step reports the closed connection.
    }
  }

  /** The last heartbeat of a lost machine then shows whether it ran out of memory. */
  private static String describeMemory() throws IOException {
    List<String> lines = Files.exists(MEMORY_FILE) ? Files.readAllLines(MEMORY_FILE) : List.of();
    return lines.stream().filter(line -> line.startsWith("MemAvailable")).findAny().orElse("");
  }

  private synchronized void writeLine(String line) throws IOException {
    socket.getOutputStream().write((line + "\n").getBytes(UTF_8));
  }

  private static Socket connectWithRetries(InetSocketAddress address)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(CONNECT_TIMEOUT);
    while (true) {
      try {
        return new Socket(address.getHostString(), address.getPort());
      } catch (IOException e) {
        if (Instant.now().isAfter(deadline)) {
          throw new IOException("the first machine does not answer at " + address, e);
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }
}
