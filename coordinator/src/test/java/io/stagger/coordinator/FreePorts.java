package io.stagger.coordinator;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.atomic.AtomicInteger;

/** Finds loopback ports below the ephemeral range, so that no outgoing connection takes one. */
public final class FreePorts {
  private static final AtomicInteger NEXT_PORT =
      new AtomicInteger(10_000 + (int) (ProcessHandle.current().pid() % 40) * 200);

  private FreePorts() {}

  public static int findPort() {
    try (var socket =
        new ServerSocket(NEXT_PORT.getAndIncrement(), 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    } catch (IOException portInUse) {
      return findPort();
    }
  }
}
