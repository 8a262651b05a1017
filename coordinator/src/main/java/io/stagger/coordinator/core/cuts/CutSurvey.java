package io.stagger.coordinator.core.cuts;

import io.stagger.coordinator.metadata.CutTable;
import io.stagger.coordinator.proto.Cut;
import io.stagger.coordinator.proto.CutSide;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the extent of the cut behind one {@code broken} link, from a sample of the links between
 * the hosts and failure domains of its ends, and to other domains.
 *
 * @param workers those that answer the leader, in random order
 */
record CutSurvey(Link broken, List<WorkerInfo> workers) {
  /** The number of other hosts of each end's failure domain, and of other domains, in a sample. */
  private static final int SAMPLE_SIZE = 2;

  /** Lists at most 38 links, whatever the size of the cluster. */
  Set<Link> listSampleLinks() {
    Set<String> endDomains =
        Set.copyOf(List.of(broken.source().getFailureDomain(), broken.target().getFailureDomain()));
    List<WorkerInfo> outsiders =
        selectDistinct(
            workers.stream().filter(worker -> !endDomains.contains(worker.getFailureDomain())),
            WorkerInfo::getFailureDomain);
    List<WorkerInfo> sources = sampleNeighbors(broken.source());
    List<WorkerInfo> targets = sampleNeighbors(broken.target());
    Set<Link> links = new LinkedHashSet<>();
    addLinks(links, sources, targets);
    addLinks(links, sources, outsiders);
    addLinks(links, outsiders, targets);
    // These distinguish a faulty worker or host from a cut around its failure domain.
    addLinks(links, List.of(broken.source()), sources);
    addLinks(links, targets, List.of(broken.target()));
    return links;
  }

  /**
   * Returns the cut with the most pairs of workers that contains the broken link and no connected
   * one. Returns null if no link has connected, as on a network that is congested everywhere.
   */
  @Nullable Cut inferCut(Map<Link, Boolean> results) {
    List<Link> connected = results.keySet().stream().filter(results::get).toList();
    if (connected.isEmpty() || results.getOrDefault(broken, true)) {
      return null;
    }
    Cut widest = null;
    long maxPairCount = 0;
    for (Cut cut : listCandidates()) {
      long pairCount =
          workers.stream().filter(worker -> CutTable.isSource(cut, worker)).count()
              * workers.stream().filter(worker -> CutTable.isTarget(cut, worker)).count();
      if (pairCount > maxPairCount
          && connected.stream().noneMatch(link -> crosses(link, cut))
          && isSampled(cut, results.keySet())) {
        widest = cut;
        maxPairCount = pairCount;
      }
    }
    return widest;
  }

  private static boolean crosses(Link link, Cut cut) {
    return CutTable.isSource(cut, link.source()) && CutTable.isTarget(cut, link.target());
  }

  /** A lost probe must not widen the cut, so most of the sample's links across it need a result. */
  private boolean isSampled(Cut cut, Set<Link> answered) {
    List<Link> sample = listSampleLinks().stream().filter(link -> crosses(link, cut)).toList();
    return 2 * sample.stream().filter(answered::contains).count() > sample.size();
  }

  /** Lists the cuts with disjoint sides that contain the broken link, narrow ones first. */
  private List<Cut> listCandidates() {
    List<Cut> cuts = new ArrayList<>();
    List<CutSide> sources = listSides(broken.source(), broken.target());
    List<CutSide> targets = listSides(broken.target(), broken.source());
    for (CutSide source : sources) {
      targets.forEach(
          target -> cuts.add(Cut.newBuilder().setSource(source).setTarget(target).build()));
    }
    sources.forEach(source -> cuts.add(Cut.newBuilder().setSource(source).build()));
    targets.forEach(target -> cuts.add(Cut.newBuilder().setTarget(target).build()));
    cuts.removeIf(cut ->
        workers.stream()
            .anyMatch(worker -> CutTable.isSource(cut, worker) && CutTable.isTarget(cut, worker)));
    return cuts;
  }

  /** Lists the sides that contain {@code end} but not {@code otherEnd}. */
  private static List<CutSide> listSides(WorkerInfo end, WorkerInfo otherEnd) {
    List<CutSide> sides = new ArrayList<>();
    sides.add(CutSide.newBuilder().setIncarnation(end.getIncarnation()).build());
    if (!end.getHost().equals(otherEnd.getHost())) {
      sides.add(CutSide.newBuilder().setHost(end.getHost()).build());
    }
    if (!end.getFailureDomain().equals(otherEnd.getFailureDomain())) {
      sides.add(CutSide.newBuilder().setFailureDomain(end.getFailureDomain()).build());
    }
    return sides;
  }

  /** Lists {@code end}, another worker of its host, and some of other hosts of its domain. */
  private List<WorkerInfo> sampleNeighbors(WorkerInfo end) {
    List<WorkerInfo> others =
        workers.stream()
            .filter(worker -> !worker.equals(broken.source()) && !worker.equals(broken.target()))
            .toList();
    List<WorkerInfo> sample = new ArrayList<>(List.of(end));
    others.stream()
        .filter(worker -> worker.getHost().equals(end.getHost()))
        .limit(1)
        .forEach(sample::add);
    sample.addAll(
        selectDistinct(
            others.stream()
                .filter(worker ->
                    worker.getFailureDomain().equals(end.getFailureDomain())
                        && !worker.getHost().equals(end.getHost())),
            WorkerInfo::getHost));
    return sample;
  }

  private static List<WorkerInfo> selectDistinct(
      Stream<WorkerInfo> candidates, Function<WorkerInfo, String> getKey) {
    Set<String> keys = new HashSet<>();
    return candidates.filter(worker -> keys.add(getKey.apply(worker))).limit(SAMPLE_SIZE).toList();
  }

  private static void addLinks(
      Set<Link> links, List<WorkerInfo> sources, List<WorkerInfo> targets) {
    for (WorkerInfo source : sources) {
      targets.stream()
          .filter(target -> !target.equals(source))
          .forEach(target -> links.add(new Link(source, target)));
    }
  }
}
