package io.stagger.coordinator.http;

import io.stagger.api.ErrorCode;
import io.stagger.client.ClientConfig;
import io.stagger.coordinator.FreePorts;
import io.stagger.coordinator.raft.RaftStatus;
import io.stagger.transport.security.ClientCredentials;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The HTTP ports of a leader and a follower, in front of a fake cluster. */
final class ApiFixture implements AutoCloseable {
  final FakeClusterService service = new FakeClusterService();
  final URI leaderUrl;
  final URI followerUrl;
  final ClientConfig config;
  final ApiServer leader;
  final ApiServer follower;
  final ClusterCredentials credentials;
  volatile @Nullable String leaderNodeId = "coordinator-1";

  ApiFixture(Path directory) throws IOException {
    credentials = ClusterCredentials.generate(Files.createDirectories(directory), List.of());
    leaderUrl = URI.create("https://127.0.0.1:" + FreePorts.findPort());
    followerUrl = URI.create("https://127.0.0.1:" + FreePorts.findPort());
    config =
        new ClientConfig(
            Map.of("coordinator-0", followerUrl, "coordinator-1", leaderUrl),
            credentials.getClientCredentials().getApiToken(),
            Files.readString(directory.resolve(ClientCredentials.CA_CERTIFICATE_FILE)));
    var followerService = new FakeClusterService();
    followerService.planFailures(Collections.nCopies(1000, ErrorCode.UNAVAILABLE));
    follower = startServer("coordinator-0", followerService);
    leader = startServer("coordinator-1", service);
  }

  private ApiServer startServer(String nodeId, FakeClusterService backend) throws IOException {
    var coordinator =
        new LocalCoordinator(
            nodeId,
            config.coordinators(),
            () -> new RaftStatus(true, nodeId.equals(leaderNodeId), leaderNodeId, 3, 17));
    return new ApiServer(
        new InetSocketAddress(
            InetAddress.getLoopbackAddress(), config.coordinators().get(nodeId).getPort()),
        credentials,
        coordinator,
        new Router(backend, coordinator));
  }

  @Override
  public void close() {
    leader.close();
    follower.close();
  }
}
