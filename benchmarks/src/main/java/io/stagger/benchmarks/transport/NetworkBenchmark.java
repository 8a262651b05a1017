package io.stagger.benchmarks.transport;

import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Arguments: a credentials directory, and "same-host" or "encrypted". Both sides are cold. */
public final class NetworkBenchmark {
  private static final int PEER_COUNT = 50;

  private NetworkBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    var timer = new PhaseTimer();
    ClusterCredentials credentials = ClusterCredentials.load(Path.of(arguments[0]));
    BenchmarkNode client =
        BenchmarkNode.start(
            credentials, arguments[1].equals("encrypted") ? "localhost" : "127.0.0.1");
    timer.finishPhase("start");
    List<Peer> peers = new ArrayList<>();
    for (int i = 0; i < PEER_COUNT; i++) {
      BenchmarkNode server = BenchmarkNode.start(credentials, "127.0.0.1");
      Network network = server.network();
      Network.Receiver echo = (sender, header, _) -> network.send(sender, Service.STAGE, header);
      server.eventLoop().execute(() -> network.setReceiver(Service.STAGE, echo));
      peers.add(network.getLocalPeer());
    }
    timer = new PhaseTimer();
    exchangeMessages(client, peers.getFirst(), 1, 0, 1);
    timer.finishPhase("first connection");
    peers.forEach(peer -> exchangeMessages(client, peer, 1, 0, 1));
    timer.finishPhase("49 more connections");
    exchangeMessages(client, peers.getFirst(), 20_000, 100, 1);
    timer.finishPhase("20,000 round trips");
    exchangeMessages(client, peers.getFirst(), 4096, 256 << 10, 8);
    timer.finishPhase("1 GiB");
    for (int repeat = 0; repeat < 3; repeat++) {
      exchangeMessages(client, peers.getFirst(), 4096, 1_000_000, 4);
      timer.finishPhase("4,096 MB, warm");
    }
  }

  private static void exchangeMessages(
      BenchmarkNode client, Peer peer, int messageCount, int payloadBytes, int window) {
    ByteBuffer payload = ByteBuffer.allocate(payloadBytes);
    Runnable sendMessage = () -> client.network().send(peer, Service.STAGE, new byte[8], payload);
    int[] replyCount = {0};
    client
        .startAction(completion -> {
          Network.Receiver onReply =
              (_, _, _) -> {
                if (++replyCount[0] == messageCount) {
                  completion.complete(true);
                } else if (replyCount[0] + window <= messageCount) {
                  sendMessage.run();
                }
              };
          client.network().setReceiver(Service.STAGE, onReply);
          for (int i = 0; i < window; i++) {
            sendMessage.run();
          }
        })
        .join();
  }
}
