package io.stagger.coordinator.raft;

import io.stagger.coordinator.raft.proto.PeerStatus;
import io.stagger.files.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The declared restores that a member knows of. Each is an empty file with a random id in the
 * restored data directory, until that member has applied an entry with the id. The peers learn the
 * id from its status, so that whichever member leads can commit that entry. Thread-safe.
 */
final class RestoreMarkers {
  private static final Pattern FILE_NAME = Pattern.compile("restored-(\\p{XDigit}{16})");

  private final Path root;
  private final Set<Long> markerIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> knownIds = ConcurrentHashMap.newKeySet();

  RestoreMarkers(Path root) throws IOException {
    this.root = root;
    try (Stream<Path> files = Files.list(root)) {
      files
          .map(file -> FILE_NAME.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .forEach(name -> markerIds.add(Long.parseUnsignedLong(name.group(1), 16)));
    }
    knownIds.addAll(markerIds);
  }

  void createMarker() throws IOException {
    FileOperations.writeAtomically(getFile(new SecureRandom().nextLong()), new byte[0]);
  }

  Set<Long> getMarkerIds() {
    return Set.copyOf(markerIds);
  }

  /** Returns the ids of the markers that this member or a peer has had since this start. */
  Set<Long> getKnownIds() {
    return Set.copyOf(knownIds);
  }

  void recordPeerMarkers(List<PeerStatus> peers) {
    peers.forEach(peer -> knownIds.addAll(peer.getRestoreMarkerIdsList()));
  }

  /** Needs no sync, since a marker whose id is in the log has no effect. */
  void deleteMarker(long id) throws IOException {
    markerIds.remove(id);
    Files.deleteIfExists(getFile(id));
  }

  private Path getFile(long id) {
    return root.resolve("restored-%016x".formatted(id));
  }
}
