package io.stagger.worker.export;

import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.input.WorkerTree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The real paths in the record of an export, whose hosts may resolve its location differently.
 *
 * @param realPath identifies the record
 * @param realPathsByHost empty if every host has {@code realPath}
 */
record RecordPaths(String realPath, Map<String, String> realPathsByHost) {
  /**
   * Continues the first linked output of {@code assignment} that shares hosts with {@code
   * memberPaths}, if each of them still has the same real path.
   *
   * @param movedHosts those that have left the target of the last export, and still hold its output
   */
  static RecordPaths selectPaths(
      StageAssignment assignment, Map<String, String> memberPaths, Set<String> movedHosts) {
    for (PublishedOutput output : assignment.getLinkedOutputsList()) {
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
        selectRealPath(assignment, memberPaths, movedHosts),
        Set.copyOf(memberPaths.values()).size() > 1 ? Map.copyOf(memberPaths) : Map.of());
  }

  /**
   * A host that has left the target of the last export shows where the link has moved. Without one,
   * an export that replaces a part at that target takes its record, whatever the root's path is.
   */
  private static String selectRealPath(
      StageAssignment assignment, Map<String, String> memberPaths, Set<String> movedHosts) {
    List<String> hosts = assignment.getMembersList().stream().map(WorkerInfo::getHost).toList();
    List<PublishedOutput> targets = assignment.getEarlierTargetsList();
    PublishedOutput last =
        targets.isEmpty() ? PublishedOutput.getDefaultInstance() : targets.getFirst();
    Set<String> partHosts = Set.copyOf(last.getPartHostsList());
    Predicate<String> hasLastPath = host -> last.getRealPath().equals(memberPaths.get(host));
    Predicate<String> hasKnownPath =
        host ->
            targets.stream().anyMatch(target -> target.getRealPath().equals(memberPaths.get(host)));
    // A host at a new path without the last output may have moved that, or replaced its disk.
    Predicate<String> hasMoved =
        host ->
            movedHosts.contains(host)
                || (partHosts.contains(host)
                    && !hasLastPath.test(host)
                    && (last.getIsDeleted() || hasKnownPath.test(host)));
    String decidingHost =
        Stream.concat(
                hosts.stream().filter(hasMoved),
                hosts.stream().filter(partHosts::contains).filter(hasLastPath))
            .findFirst()
            .orElse(hosts.get(WorkerTree.ROOT));
    return Objects.requireNonNull(memberPaths.get(decidingHost));
  }

  /**
   * Returns the real path that {@code host} has in the export's own record, since a link may have
   * moved. Returns the export's location if no record binds that host. Blocks.
   */
  static String resolveExportLocation(StageAssignment assignment, String host) throws IOException {
    String location = assignment.getSpec().getExport().getLocation();
    PublishedOutput target = assignment.getRecordedTarget();
    String realPath = target.getRealPathsByHostOrDefault(host, target.getRealPath());
    // A host without the parent directory has joined since, or has replaced its disk.
    boolean isBound =
        !realPath.isEmpty()
            && !target.getAbsentHostsList().contains(host)
            && Files.isDirectory(Path.of(realPath).resolveSibling(""));
    return isBound && !FileAccess.resolveRealPath(location).toString().equals(realPath)
        ? realPath
        : location;
  }

  long computePathHash() {
    return OutputGenerations.hashRealPath(realPath);
  }
}
