package io.stagger.coordinator.raft;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member's machine vanishes without closing its connections, and its name then moves. */
class VanishedMemberTest {
  @TempDir Path root;
  @AutoClose RaftCluster cluster;
  @AutoClose private HalfOpenProxy proxy;

  @BeforeEach
  void connectToTheLastMemberThroughAProxy() throws IOException {
    cluster = new RaftCluster(root, 3);
    proxy = new HalfOpenProxy(cluster.getPort(2));
    cluster.stopAll();
    for (int index = 0; index < 2; index++) {
      RaftSettings settings = cluster.createSettings(index, cluster.getDirectory(index));
      var addresses = new HashMap<>(settings.addresses());
      addresses.put("node-2", "127.0.0.1:" + proxy.listener.getLocalPort());
      cluster.startMember(index, settings.withAddresses(addresses));
    }
    cluster.startMember(2);
    cluster.waitUntilAllVote();
  }

  @Test
  void theLeaderContactsItsNewProcess() throws IOException {
    RaftCluster.waitUntil(() -> {
      cluster.getMember(2).log.stepDown();
      return cluster.waitForLeader() != 2;
    });
    cluster.commitEntry("before");
    cluster.waitUntilAllHold("before");

    proxy.silenceConnections();
    cluster.stopMember(2);
    cluster.commitEntry("after");
    cluster.startMember(2);

    cluster.waitUntilAllHold("before", "after");
  }

  /** Silenced connections stay open and drop their bytes. Later ones work. */
  private static final class HalfOpenProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final List<Socket> silentSockets = new CopyOnWriteArrayList<>();

    HalfOpenProxy(int targetPort) throws IOException {
      Thread.startVirtualThread(() -> {
        while (!listener.isClosed()) {
          try {
            Socket client = listener.accept();
            Thread.startVirtualThread(() -> connectClient(client, targetPort));
          } catch (IOException ignored) {
            // The proxy was closed.
          }
        }
      });
    }

    private void connectClient(Socket client, int targetPort) {
      sockets.add(client);
      try (Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
        Thread.startVirtualThread(() -> forwardBytes(client, server, client));
        forwardBytes(server, client, client);
      } catch (IOException ignored) {
        // The member is stopped.
      }
      try {
        if (!silentSockets.contains(client)) {
          client.close();
        }
      } catch (IOException ignored) {
        // The client has disconnected.
      }
    }

    private void forwardBytes(Socket source, Socket target, Socket client) {
      byte[] chunk = new byte[1 << 16];
      try {
        for (int length; (length = source.getInputStream().read(chunk)) > 0; ) {
          if (!silentSockets.contains(client)) {
            target.getOutputStream().write(chunk, 0, length);
          }
        }
      } catch (IOException ignored) {
        // One side has disconnected.
      }
    }

    void silenceConnections() {
      silentSockets.addAll(sockets);
    }

    @Override
    public void close() throws IOException {
      listener.close();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
