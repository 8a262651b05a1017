package io.stagger.worker.export;

import io.stagger.formats.output.OutputGenerations;
import io.stagger.transport.proto.PublishedOutput;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The real paths in the record of an export, whose hosts may resolve its location differently.
 *
 * @param realPath identifies the record
 * @param realPathsByHost empty if every host has {@code realPath}
 */
record RecordPaths(String realPath, Map<String, String> realPathsByHost) {
  /**
   * Continues the first of {@code linkedOutputs} that shares hosts with {@code memberPaths}, if
   * each of them still has the same real path. Any other export is identified by {@code rootPath}.
   */
  static RecordPaths selectPaths(
      String rootPath, Map<String, String> memberPaths, List<PublishedOutput> linkedOutputs) {
    for (PublishedOutput output : linkedOutputs) {
      Map<String, String> recorded = output.getRealPathsByHostMap();
      List<String> hosts = memberPaths.keySet().stream().filter(recorded::containsKey).toList();
      if (!hosts.isEmpty()
          && hosts.stream()
              .allMatch(host -> Objects.equals(recorded.get(host), memberPaths.get(host)))) {
        Map<String, String> merged = new TreeMap<>(recorded);
        merged.putAll(memberPaths);
        return new RecordPaths(output.getRealPath(), merged);
      }
    }
    return new RecordPaths(
        rootPath, Set.copyOf(memberPaths.values()).size() > 1 ? Map.copyOf(memberPaths) : Map.of());
  }

  long computePathHash() {
    return OutputGenerations.hashRealPath(realPath);
  }
}
