package io.stagger.coordinator.core.cuts;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.stagger.coordinator.proto.Cut;
import io.stagger.coordinator.proto.CutSide;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the extent of the cut behind one {@code broken} link. One side has the workers that cannot
 * reach the link's target, and the other those that its source cannot reach. So it finds a faulty
 * worker, a pair of hosts and a pair of racks alike, whether or not they are failure domains.
 *
 * @param workers those that answer the leader, in random order
 * @param healedLinks links across an earlier cut that connect again, and may refute the sides
 */
record CutSurvey(Link broken, List<WorkerInfo> workers, List<Link> healedLinks) {
  /** Lists the links from the broken one's source, and to its target. */
  List<Link> listAdjacentLinks() {
    return workers.stream()
        .flatMap(worker -> Stream.of(getLinkFromSource(worker), getLinkToTarget(worker)))
        .filter(link -> !link.source().equals(link.target()))
        .toList();
  }

  /** Lists the broken link and one for each worker of the sides that {@code adjacent} indicates. */
  List<Link> listCrossingLinks(Map<Link, Boolean> adjacent) {
    List<WorkerInfo> sources = listSources(adjacent);
    List<WorkerInfo> targets = listTargets(adjacent);
    List<Link> links =
        new ArrayList<>(
            Link.pairWorkers(sources, targets, Math.max(sources.size(), targets.size())));
    healedLinks.stream()
        .filter(link -> sources.contains(link.source()) && targets.contains(link.target()))
        .forEach(links::add);
    links.add(broken);
    return links;
  }

  /**
   * Returns the cut that the results of both lists of links show. Returns null if the broken link
   * has connected, or if no link has, as on a network that is congested everywhere.
   */
  @Nullable Cut inferCut(Map<Link, Boolean> adjacent, Map<Link, Boolean> crossing) {
    if (!hasFailed(broken, adjacent)
        || !hasFailed(broken, crossing)
        || listAdjacentLinks().stream().noneMatch(link -> hasConnected(link, adjacent))) {
      return null;
    }
    // Unless the sides are confirmed, the cut has only links whose own probes have failed.
    List<WorkerInfo> sources =
        listCrossingLinks(adjacent).stream().anyMatch(link -> hasConnected(link, crossing))
            ? List.of(broken.source())
            : listSources(adjacent);
    List<WorkerInfo> targets = listTargets(adjacent);
    return Cut.newBuilder()
        .setSource(describeSide(sources, listProbed(adjacent)))
        .setTarget(describeSide(targets, listProbed(adjacent)))
        .build();
  }

  /** A worker that reaches neither end is on neither side, and gets a survey of its own. */
  private List<WorkerInfo> listSources(Map<Link, Boolean> results) {
    return workers.stream()
        .filter(worker ->
            hasFailed(getLinkToTarget(worker), results)
                && !hasFailed(getLinkFromSource(worker), results))
        .toList();
  }

  private List<WorkerInfo> listTargets(Map<Link, Boolean> results) {
    return workers.stream()
        .filter(worker ->
            hasFailed(getLinkFromSource(worker), results)
                && !hasFailed(getLinkToTarget(worker), results))
        .toList();
  }

  /** Lists the workers whose side is known, since none of their results is missing. */
  private List<WorkerInfo> listProbed(Map<Link, Boolean> results) {
    return workers.stream()
        .filter(worker ->
            Stream.of(getLinkFromSource(worker), getLinkToTarget(worker))
                .allMatch(link -> link.source().equals(link.target()) || results.containsKey(link)))
        .toList();
  }

  /**
   * Names a whole failure domain or host where all of its {@code probed} workers are among {@code
   * members}, so that the side also has those that restart or join there.
   */
  private static CutSide describeSide(List<WorkerInfo> members, List<WorkerInfo> probed) {
    Set<WorkerInfo> outsiders = new HashSet<>(probed);
    members.forEach(outsiders::remove);
    Set<String> otherDomains = groupWorkers(outsiders, WorkerInfo::getFailureDomain).keySet();
    Set<String> otherHosts = groupWorkers(outsiders, WorkerInfo::getHost).keySet();
    CutSide.Builder side = CutSide.newBuilder();
    groupWorkers(members, WorkerInfo::getFailureDomain)
        .forEach((domain, domainMembers) -> {
          Map<String, List<WorkerInfo>> hosts = groupWorkers(domainMembers, WorkerInfo::getHost);
          if (hosts.size() > 1 && !otherDomains.contains(domain)) {
            side.addFailureDomains(domain);
            return;
          }
          hosts.forEach((host, hostMembers) -> {
            if (otherHosts.contains(host)) {
              hostMembers.forEach(member -> side.addIncarnations(member.getIncarnation()));
            } else {
              side.addHosts(host);
            }
          });
        });
    return side.build();
  }

  private static Map<String, List<WorkerInfo>> groupWorkers(
      Collection<WorkerInfo> workers, Function<WorkerInfo, String> getKey) {
    return workers.stream().collect(groupingBy(getKey, TreeMap::new, toList()));
  }

  private Link getLinkFromSource(WorkerInfo worker) {
    return new Link(broken.source(), worker);
  }

  private Link getLinkToTarget(WorkerInfo worker) {
    return new Link(worker, broken.target());
  }

  private static boolean hasFailed(Link link, Map<Link, Boolean> results) {
    return !results.getOrDefault(link, true);
  }

  private static boolean hasConnected(Link link, Map<Link, Boolean> results) {
    return results.getOrDefault(link, false);
  }
}
