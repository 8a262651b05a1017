package io.stagger.client;

import io.stagger.client.model.ClusterStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.Map;
import java.util.stream.Collectors;

/** The client's machine as a member of the cluster. */
final class ClientHost {
  private ClientHost() {}

  /**
   * Returns whether this machine has workers, all of which are down. It may then hold one shard.
   */
  static boolean isAbsentHost(LeaderConnection leader) {
    return leader
        .sendRequest(ApiRequest.of("GET", "/v1/cluster"), ClusterStatus.class)
        .workers()
        .stream()
        .collect(
            Collectors.toMap(
                ClusterStatus.Worker::host,
                worker -> worker.state().equals("DOWN"),
                Boolean::logicalAnd))
        .entrySet()
        .stream()
        .filter(Map.Entry::getValue)
        .anyMatch(host -> isLocalAddress(host.getKey()));
  }

  private static boolean isLocalAddress(String host) {
    try {
      return NetworkInterface.getByInetAddress(InetAddress.getByName(host)) != null;
    } catch (IOException _) {
      // The name of a machine that is gone may no longer resolve, unlike that of this one.
      return false;
    }
  }
}
