package io.stagger.formats.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A loopback TCP proxy that closes its first connections at once. Later it forwards every request,
 * but disconnects during the first attempt: inside the response body of a GET, and otherwise before
 * the response.
 */
final class DisconnectingProxy implements AutoCloseable {
  /** The SDK's default is 3 attempts, and the JDK repeats each once. */
  private static final int CLOSED_CONNECTION_COUNT = 6;

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final int serverPort;

  DisconnectingProxy(int serverPort) throws IOException {
    this.serverPort = serverPort;
    Thread.startVirtualThread(this::acceptConnections);
  }

  String getUrl() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  private void acceptConnections() {
    try {
      for (int index = 0; index < CLOSED_CONNECTION_COUNT; index++) {
        listener.accept().close();
      }
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> forwardResponses(client));
      }
    } catch (IOException ignored) {
      // The proxy was closed.
    }
  }

  private void forwardResponses(Socket client) {
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      var requestHeaders = new AtomicReference<>("");
      Thread.startVirtualThread(() -> forwardRequests(client, server, requestHeaders));
      byte[] chunk = new byte[64 * 1024];
      int length;
      while ((length = server.getInputStream().read(chunk)) > 0) {
        if (requestHeaders.get().contains("attempt=1;")) {
          client
              .getOutputStream()
              .write(chunk, 0, requestHeaders.get().startsWith("GET") ? length - 1 : 0);
          return;
        }
        client.getOutputStream().write(chunk, 0, length);
      }
    } catch (IOException ignored) {
      // The client disconnected.
    }
  }

  private static void forwardRequests(
      Socket client, Socket server, AtomicReference<String> requestHeaders) {
    try (server) {
      byte[] chunk = new byte[64 * 1024];
      int length;
      while ((length = client.getInputStream().read(chunk)) > 0) {
        String text = new String(chunk, 0, length, ISO_8859_1);
        if (text.contains("amz-sdk-request: ")) {
          requestHeaders.set(text);
        }
        server.getOutputStream().write(chunk, 0, length);
      }
    } catch (IOException ignored) {
      // forwardResponses closed the connection.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
