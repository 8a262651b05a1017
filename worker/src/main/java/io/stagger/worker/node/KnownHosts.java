package io.stagger.worker.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.storage.disk.Disk;
import io.stagger.transport.proto.HostDisks;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.TaskPool;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The hosts that this worker has seen as members, each with groups of disk ids. A new group starts
 * when a host appears with none of its known disks. They tell restored coordinators which machines
 * and disk losses their backup lacks. Confined to the event loop.
 */
final class KnownHosts {
  private static final Pattern FILE_NAME =
      Pattern.compile("host-(\\d{1,9})-(\\p{XDigit}{1,16})-(.+)");

  /**
   * A worker records its own host and those that follow it by name, so this many know each host.
   */
  private static final int SUCCESSOR_COUNT = 8;

  private static final int MAX_GROUPS_PER_HOST = 4;
  private static final int MAX_ABSENT_DISKS_PER_GROUP = 64;

  private final MarkerFiles files;

  /** The disk ids of each group, by an index that increases with each new group of the host. */
  private final Map<String, NavigableMap<Integer, Set<Long>>> groupsByHost = new TreeMap<>();

  KnownHosts(Disk disk, TaskPool diskPool) {
    files = new MarkerFiles(disk, diskPool, FILE_NAME);
  }

  void loadFileNames(List<String> names) {
    for (Matcher matcher : files.loadNames(names)) {
      groupsByHost
          .computeIfAbsent(URLDecoder.decode(matcher.group(3), UTF_8), _ -> new TreeMap<>())
          .computeIfAbsent(Integer.parseInt(matcher.group(1)), _ -> new TreeSet<>())
          .add(Long.parseUnsignedLong(matcher.group(2), 16));
    }
  }

  List<HostDisks> listDiskGroups() {
    return groupsByHost.entrySet().stream()
        .flatMap(host ->
            host.getValue().values().stream()
                .map(diskIds ->
                    HostDisks.newBuilder().setHost(host.getKey()).addAllDiskIds(diskIds).build()))
        .toList();
  }

  void recordMembers(List<WorkerInfo> members, String ownHost) {
    NavigableMap<String, Set<Long>> current = new TreeMap<>();
    members.forEach(member ->
        current.computeIfAbsent(member.getHost(), _ -> new TreeSet<>()).add(member.getDiskId()));
    Stream.of(current.tailMap(ownHost, false), current.headMap(ownHost, false))
        .flatMap(hosts -> hosts.keySet().stream())
        .limit(SUCCESSOR_COUNT)
        .forEach(host -> groupsByHost.computeIfAbsent(host, _ -> new TreeMap<>()));
    groupsByHost.computeIfAbsent(ownHost, _ -> new TreeMap<>());
    // Former successors are updated too, or their replaced disks would count as lost.
    groupsByHost.forEach((host, groups) -> {
      Set<Long> diskIds = current.get(host);
      if (diskIds != null) {
        Predicate<Set<Long>> sharesDisk = group -> !Collections.disjoint(group, diskIds);
        // The disk of a worker that is down may be the only one of its group that returns.
        Set<Long> mergedIds = new TreeSet<>(diskIds);
        groups.values().stream()
            .filter(sharesDisk)
            .flatMap(Set::stream)
            .filter(diskId -> !diskIds.contains(diskId))
            .limit(MAX_ABSENT_DISKS_PER_GROUP)
            .forEach(mergedIds::add);
        groups.values().removeIf(sharesDisk);
        groups.put(groups.isEmpty() ? 0 : groups.lastKey() + 1, mergedIds);
        if (groups.size() > MAX_GROUPS_PER_HOST) {
          groups.pollFirstEntry();
        }
      }
    });
    files.saveNames(listFileNames());
  }

  private List<String> listFileNames() {
    return groupsByHost.entrySet().stream()
        .flatMap(host ->
            host.getValue().entrySet().stream()
                .flatMap(group ->
                    group.getValue().stream()
                        .map(diskId ->
                            "host-%s-%x-%s"
                                .formatted(
                                    group.getKey(),
                                    diskId,
                                    URLEncoder.encode(host.getKey(), UTF_8)))))
        .toList();
  }
}
