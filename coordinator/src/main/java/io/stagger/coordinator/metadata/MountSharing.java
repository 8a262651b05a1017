package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.WorkerRecord;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Tells a stage where its absent hosts may have files that no member sees. */
final class MountSharing {
  private MountSharing() {}

  /** Returns the {@code sharing_by_path} of an assignment without {@code absentHosts}. */
  static Map<String, Boolean> compareMounts(
      Collection<WorkerRecord> workers, Set<String> absentHosts) {
    if (absentHosts.isEmpty()) {
      return Map.of();
    }
    List<Map<String, Long>> absentTables = new ArrayList<>();
    Set<Map.Entry<String, Long>> presentMounts = new HashSet<>();
    for (WorkerRecord worker : workers) {
      Map<String, Long> table = worker.getMounts().getIdentitiesByPathMap();
      if (!absentHosts.contains(worker.getInfo().getHost())) {
        if (worker.getUp()) {
          presentMounts.addAll(table.entrySet());
        }
      } else if (worker.hasMounts()) {
        absentTables.add(table);
      } else {
        return Map.of("/", false);
      }
    }
    Map<String, Boolean> sharingByPath = new TreeMap<>();
    for (Map<String, Long> table : absentTables) {
      for (String path : table.keySet()) {
        sharingByPath.computeIfAbsent(path, _ -> isShared(path, absentTables, presentMounts));
      }
    }
    List<Path> sharedPaths =
        sharingByPath.entrySet().stream()
            .filter(Map.Entry::getValue)
            .map(entry -> Path.of(entry.getKey()))
            .toList();
    // A mount that only present hosts have hides a directory that the absent ones see.
    presentMounts.stream()
        .map(Map.Entry::getKey)
        .filter(path -> sharedPaths.stream().anyMatch(Path.of(path)::startsWith))
        .forEach(path -> sharingByPath.putIfAbsent(path, false));
    return Collections.unmodifiableMap(sharingByPath);
  }

  /** Returns the paths at which {@code removed} had files that no remaining worker sees. */
  static List<String> listUnsharedPaths(WorkerRecord removed, Collection<WorkerRecord> remaining) {
    String host = removed.getInfo().getHost();
    if (remaining.stream().anyMatch(worker -> worker.getInfo().getHost().equals(host))) {
      return List.of();
    } else if (!removed.hasMounts()) {
      return List.of("/");
    }
    Set<Map.Entry<String, Long>> mounts =
        new HashSet<>(removed.getMounts().getIdentitiesByPathMap().entrySet());
    remaining.forEach(
        worker -> mounts.removeAll(worker.getMounts().getIdentitiesByPathMap().entrySet()));
    return mounts.stream().map(Map.Entry::getKey).toList();
  }

  private static boolean isShared(
      String path, List<Map<String, Long>> tables, Set<Map.Entry<String, Long>> presentMounts) {
    return tables.stream()
        .map(table -> table.get(path))
        .allMatch(
            identity -> identity != null && presentMounts.contains(Map.entry(path, identity)));
  }
}
