package io.stagger.transport.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.bootstrap.AbstractBootstrap;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Replaces BBR on the sockets of a node. It paces a burst at the rate of earlier traffic, and sizes
 * its window by the shortest round trip, which busy machines seldom reach. Any other default stays.
 * See journal/page-rehearsal.md.
 */
final class CongestionControl {
  private static final Path SETTINGS_DIRECTORY = Path.of("/proc/sys/net/ipv4");
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final int TCP_CA_NAME_MAX = 16;

  static final RawUnixChannelOption OPTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, TCP_CA_NAME_MAX);

  private static final Optional<String> REPLACEMENT = findReplacement(SETTINGS_DIRECTORY);

  private CongestionControl() {}

  /** Accepted sockets inherit the algorithm of their listening socket. */
  static <B extends AbstractBootstrap<B, ?>> B configureSockets(B bootstrap) {
    if (Epoll.isAvailable() && REPLACEMENT.isPresent()) {
      ByteBuffer name =
          ByteBuffer.allocate(TCP_CA_NAME_MAX).put(0, REPLACEMENT.get().getBytes(US_ASCII));
      bootstrap.option(OPTION, name);
    }
    return bootstrap;
  }

  /** Returns an algorithm that needs no privileges, if the default in {@code directory} is BBR. */
  static Optional<String> findReplacement(Path directory) {
    try {
      if (!Files.readString(directory.resolve("tcp_congestion_control")).startsWith("bbr")) {
        return Optional.empty();
      }
      // A container may lack this list. Linux always allows Reno.
      Path allowedFile = directory.resolve("tcp_allowed_congestion_control");
      boolean allowsCubic =
          Files.exists(allowedFile) && Files.readString(allowedFile).contains("cubic");
      return Optional.of(allowsCubic ? "cubic" : "reno");
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
