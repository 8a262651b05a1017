package io.stagger.transport.netty;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Forwards loopback connections to one port and records their bytes. */
final class RecordingProxy implements AutoCloseable {
  final ByteArrayOutputStream traffic = new ByteArrayOutputStream();
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final long byteLimit;

  /** Each connection stalls, without closing, once it has forwarded {@code byteLimit} bytes. */
  RecordingProxy(int targetPort, long byteLimit) throws IOException {
    this.byteLimit = byteLimit;
    Thread.startVirtualThread(() -> acceptConnections(targetPort));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  void closeConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections(int targetPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
        sockets.addAll(List.of(client, server));
        Thread.startVirtualThread(() -> forwardBytes(client, server));
        Thread.startVirtualThread(() -> forwardBytes(server, client));
      }
    } catch (IOException expected) {
      // The proxy or its target was closed.
    }
  }

  private void forwardBytes(Socket source, Socket target) {
    byte[] buffer = new byte[1 << 16];
    try {
      long total = 0;
      int length;
      while (total < byteLimit && (length = source.getInputStream().read(buffer)) > 0) {
        traffic.write(buffer, 0, length);
        target.getOutputStream().write(buffer, 0, length);
        total += length;
      }
    } catch (IOException expected) {
      // One side was closed.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    closeConnections();
  }
}
