package io.stagger.coordinator.raft;

import java.util.UUID;
import org.apache.ratis.protocol.RaftPeerId;

/**
 * The Raft identity of one disk. A founding member's is its node id. A replacement's has a random
 * suffix, so that it inherits neither the votes nor the acknowledgements of the lost disk.
 */
record PeerIdentity(String value) {
  private static final char SUFFIX_SEPARATOR = '~';

  static PeerIdentity of(RaftPeerId peerId) {
    return new PeerIdentity(peerId.toString());
  }

  static PeerIdentity createReplacement(String nodeId) {
    return new PeerIdentity(
        nodeId + SUFFIX_SEPARATOR + Long.toHexString(UUID.randomUUID().getLeastSignificantBits()));
  }

  boolean isFounding() {
    return value.indexOf(SUFFIX_SEPARATOR) < 0;
  }

  String getNodeId() {
    return isFounding() ? value : value.substring(0, value.indexOf(SUFFIX_SEPARATOR));
  }

  RaftPeerId toPeerId() {
    return RaftPeerId.valueOf(value);
  }
}
