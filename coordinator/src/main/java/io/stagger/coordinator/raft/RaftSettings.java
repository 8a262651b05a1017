package io.stagger.coordinator.raft;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;

/**
 * The settings of one member of the replicated log.
 *
 * @param addresses the Raft {@code host:port} of every coordinator, by node id
 * @param trustManager accepts the certificates of this cluster's nodes, under any host name
 * @param electionTimeout the lower bound; the upper bound is twice as long
 * @param snapshotInterval the number of entries between snapshots
 */
public record RaftSettings(
    String nodeId,
    Map<String, String> addresses,
    String listenHost,
    Path directory,
    KeyManager keyManager,
    TrustManager trustManager,
    boolean forceVote,
    Duration electionTimeout,
    int snapshotInterval) {
  public static final Duration DEFAULT_ELECTION_TIMEOUT = Duration.ofSeconds(1);
  public static final int DEFAULT_SNAPSHOT_INTERVAL = 512;

  public RaftSettings {
    addresses = Map.copyOf(addresses);
  }

  RaftSettings withAddresses(Map<String, String> newAddresses) {
    return new RaftSettings(
        nodeId,
        newAddresses,
        listenHost,
        directory,
        keyManager,
        trustManager,
        forceVote,
        electionTimeout,
        snapshotInterval);
  }

  boolean isSoleMember() {
    return addresses.size() == 1;
  }
}
