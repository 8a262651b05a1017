package io.stagger.worker.input;

import io.stagger.transport.proto.StageAssignment;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** What the recorded mounts of an attempt's absent and removed hosts say about a path. */
record AbsentMounts(StageAssignment assignment) {
  /** Returns whether an absent host allows {@code path}, on a file system that no member has. */
  boolean mayHaveOwnFiles(Path path) {
    return !findSharing(path).orElse(true) || !findSharing(path.normalize()).orElse(true);
  }

  /** Returns whether every absent host has a member's file system at {@code path}. */
  boolean hasSharedMount(Path path) {
    return findSharing(path).orElse(false);
  }

  /**
   * Returns whether every absent host sees the members' files at {@code root}, which resolves to
   * {@code realRoot} on the members. A link on a machine's own disk may differ on another machine.
   */
  boolean isShared(Path root, Path realRoot) {
    return assignment.getAbsentHostsCount() == 0
        || (!mayHaveOwnFiles(root)
            && hasSharedMount(realRoot)
            && assignment.getSharingByPathMap().entrySet().stream()
                .filter(entry -> Path.of(entry.getKey()).startsWith(realRoot))
                .allMatch(Map.Entry::getValue));
  }

  /** Returns when a machine was last removed that had its own file system at or below a root. */
  OptionalLong findRemovalMillis(Path root, Path realRoot) {
    return assignment.getRemovalMillisByPathMap().entrySet().stream()
        .filter(entry ->
            root.normalize().startsWith(entry.getKey())
                || realRoot.startsWith(entry.getKey())
                || Path.of(entry.getKey()).startsWith(realRoot))
        .mapToLong(Map.Entry::getValue)
        .max();
  }

  private Optional<Boolean> findSharing(Path path) {
    return assignment.getSharingByPathMap().entrySet().stream()
        .filter(entry -> path.startsWith(entry.getKey()))
        .max(Comparator.comparingInt(entry -> entry.getKey().length()))
        .map(Map.Entry::getValue);
  }
}
