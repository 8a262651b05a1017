package io.stagger.benchmarks.machines;

import io.stagger.client.model.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import jdk.net.ExtendedSocketOptions;

/**
 * Keeps the machines at the same step of their plan. Each sends one line of JSON to machine 0,
 * which answers with an empty line once all have. A machine whose connection fails is left out.
 */
final class StepBarrier implements AutoCloseable {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration LATE_MACHINE_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(300);

  private record Connection(Socket socket, BufferedReader reader) {
    void writeLine(String line) throws IOException {
      socket.getOutputStream().write((line + "\n").getBytes(StandardCharsets.UTF_8));
    }

    byte[] readLine() throws IOException {
      String line = reader.readLine();
      if (line == null) {
        throw new IOException(socket.getInetAddress() + " has ended its plan");
      }
      return line.getBytes(StandardCharsets.UTF_8);
    }
  }

  private final boolean isFirstMachine;
  private final List<Connection> connections = new ArrayList<>();

  /** Connects to machine 0 at {@code address}, or on that machine accepts all others. */
  StepBarrier(InetSocketAddress address, int machineIndex, int machineCount)
      throws IOException, InterruptedException {
    isFirstMachine = machineIndex == 0;
    if (!isFirstMachine) {
      addConnection(connectWithRetries(address));
      return;
    }
    try (var server = new ServerSocket(address.getPort(), machineCount)) {
      server.setSoTimeout((int) STEP_TIMEOUT.toMillis());
      while (connections.size() < machineCount - 1) {
        Socket socket = server.accept();
        socket.setSoTimeout((int) STEP_TIMEOUT.toMillis());
        addConnection(socket);
        if (connections.size() > machineCount / 2) {
          server.setSoTimeout((int) LATE_MACHINE_TIMEOUT.toMillis());
        }
      }
    } catch (SocketTimeoutException e) {
      System.out.printf(
          "Only %d of %d machines have joined%n", connections.size() + 1, machineCount);
    }
  }

  void awaitMachines() throws IOException {
    gatherValues(true, Boolean.class);
  }

  /** Waits for all machines. Returns their values on machine 0, and only its own on another. */
  <T> List<T> gatherValues(T value, Class<T> type) throws IOException {
    List<T> values = new ArrayList<>(List.of(value));
    if (!isFirstMachine) {
      connections.getFirst().writeLine(Json.format(value));
      connections.getFirst().readLine();
      return values;
    }
    for (Connection connection : List.copyOf(connections)) {
      try {
        values.add(Json.parse(connection.readLine(), type));
      } catch (IOException e) {
        dropConnection(connection, e);
      }
    }
    for (Connection connection : List.copyOf(connections)) {
      try {
        connection.writeLine("");
      } catch (IOException e) {
        dropConnection(connection, e);
      }
    }
    return values;
  }

  @Override
  public void close() throws IOException {
    for (Connection connection : connections) {
      connection.socket().close();
    }
  }

  private void dropConnection(Connection connection, IOException cause) throws IOException {
    System.out.printf("Lost machine %s: %s%n", connection.socket().getInetAddress(), cause);
    connections.remove(connection);
    connection.socket().close();
  }

  private void addConnection(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 15);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 3);
    var reader = new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8);
    connections.add(new Connection(socket, new BufferedReader(reader)));
  }

  private static Socket connectWithRetries(InetSocketAddress address)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(STEP_TIMEOUT);
    while (true) {
      try {
        return new Socket(address.getHostString(), address.getPort());
      } catch (IOException e) {
        if (Instant.now().isAfter(deadline)) {
          throw new IOException("machine 0 does not answer at " + address, e);
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }
}
