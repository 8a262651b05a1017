package io.stagger.coordinator.core.cuts;

import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.CutTable;
import io.stagger.coordinator.proto.Cut;
import io.stagger.coordinator.proto.CutSide;
import io.stagger.coordinator.proto.CutUpdate;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.CopyResult;
import io.stagger.transport.proto.LinkProbeResult;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link CutTable} current. A link is <em>suspected</em> when an attempt or a copy gets
 * no answer over it, and is then probed. If that fails, a {@link CutSurvey} finds the cut. A cut is
 * probed for as long as it is recorded, and shrinks or ends as its links heal. See
 * journal/network-cuts.md.
 */
public final class CutDetector {
  /** These bound the handshakes on an overloaded cluster, where many links are silent. */
  private static final int MAX_PROBED_SUSPECTS = 16;

  private static final int MAX_SURVEYS = 4;

  private static final int CHECKED_LINK_COUNT = 4;
  private static final long TICKS_PER_CHECK = Duration.ofSeconds(5).dividedBy(Term.TICK_INTERVAL);

  /** Workers return only after this long without a failed probe, since a cut may flap. */
  private static final long HEALING_NANOS = Duration.ofSeconds(30).toNanos();

  /** What the checks of one recorded cut have found. */
  private static final class CheckState {
    private long failureNanos;

    /** Both are probed again in the next check. */
    private @Nullable Link failedLink;

    private @Nullable Link healedLink;

    CheckState(long nowNanos) {
      failureNanos = nowNanos;
    }
  }

  private final Term term;
  private final RandomGenerator random;
  private final CutTable cuts;
  private final LinkProber prober;

  /** The links that were suspected since the last batch of probes has started. */
  private final SequencedSet<Link> suspects = new LinkedHashSet<>();

  private final Map<Cut, CheckState> checkStatesByCut = new HashMap<>();
  private final Map<WorkerInfo, Long> checkTicksByWorker = new HashMap<>();
  private boolean isInvestigating;
  private long tickCount;

  public CutDetector(Term term, WorkerSessions sessions, RandomGenerator random) {
    this.term = term;
    this.random = random;
    cuts = term.getState().getCuts();
    prober = new LinkProber(term, sessions);
  }

  public void recordReports(long incarnation, List<AttemptReport> reports) {
    for (AttemptReport report : reports) {
      report.getSilentMembersList().forEach(member -> suspectLink(incarnation, member));
    }
  }

  public void recordCopyResult(long incarnation, CopyResult result) {
    if (!result.getSynced() && term.getState().getBlocks().isReferenced(result.getBlock())) {
      term.getState()
          .getBlocks()
          .listLiveHolders(result.getBlock())
          .forEach(holder -> suspectLink(incarnation, holder.getIncarnation()));
    }
  }

  public void recordProbeResult(LinkProbeResult result) {
    prober.recordResult(result);
  }

  /** Records {@code links}, over which messages are lost although no probe has failed. */
  public void recordBlockedLinks(Collection<Link> links) {
    proposeCuts(
        links.stream()
            .filter(link -> !isKnown(link))
            .map(link ->
                Cut.newBuilder()
                    .setSource(CutSide.newBuilder().addIncarnations(link.source().getIncarnation()))
                    .setTarget(CutSide.newBuilder().addIncarnations(link.target().getIncarnation()))
                    .setAcceptsConnections(true)
                    .build())
            .toList(),
        List.of());
  }

  public void onTick() {
    prober.onTick();
    if (!isInvestigating && !suspects.isEmpty()) {
      probeSuspects();
    }
    if (++tickCount % TICKS_PER_CHECK == 0) {
      checkStatesByCut.keySet().retainAll(Set.copyOf(cuts.listCuts()));
      checkTicksByWorker.keySet().removeIf(worker -> !prober.isOnTime(worker));
      cuts.listCuts().forEach(this::checkCut);
    }
  }

  private void suspectLink(long sourceIncarnation, long targetIncarnation) {
    WorkerRecord source = term.getState().getWorkers().findIncarnation(sourceIncarnation);
    WorkerRecord target = term.getState().getWorkers().findIncarnation(targetIncarnation);
    if (source != null && target != null && sourceIncarnation != targetIncarnation) {
      suspects.add(new Link(source.getInfo(), target.getInfo()));
    }
  }

  private boolean isKnown(Link link) {
    return cuts.areSeparated(link.source(), link.target());
  }

  private void probeSuspects() {
    List<Link> links = new ArrayList<>(suspects);
    suspects.clear();
    links.removeIf(link -> isKnown(link) || !prober.isOnTime(link));
    if (!links.isEmpty()) {
      isInvestigating = true;
      Collections.shuffle(links, random);
      prober.probeLinks(
          links.subList(0, Math.min(links.size(), MAX_PROBED_SUSPECTS)), this::surveyFailedLinks);
    }
  }

  /** The surveys end together, so that jobs choose their workers once, from all the cuts. */
  private void surveyFailedLinks(Map<Link, Boolean> results) {
    List<WorkerInfo> workers = listShuffledWorkers();
    Set<WorkerInfo> ends = new HashSet<>();
    List<CutSurvey> surveys = new ArrayList<>();
    results.forEach((link, isConnected) -> {
      List<WorkerInfo> linkEnds = List.of(link.source(), link.target());
      if (!isConnected
          && !isKnown(link)
          && surveys.size() < MAX_SURVEYS
          && Collections.disjoint(ends, linkEnds)) {
        ends.addAll(linkEnds);
        surveys.add(new CutSurvey(link, workers, List.of()));
      }
    });
    if (surveys.isEmpty()) {
      isInvestigating = false;
    } else {
      runSurveys(surveys, found -> proposeCuts(found, List.of()));
    }
  }

  private void runSurveys(List<CutSurvey> surveys, Consumer<List<Cut>> onCuts) {
    prober.probeLinks(
        surveys.stream().flatMap(survey -> survey.listAdjacentLinks().stream()).toList(),
        adjacent -> confirmSides(surveys, adjacent, onCuts));
  }

  private void confirmSides(
      List<CutSurvey> surveys, Map<Link, Boolean> adjacent, Consumer<List<Cut>> onCuts) {
    prober.probeLinks(
        surveys.stream().flatMap(survey -> survey.listCrossingLinks(adjacent).stream()).toList(),
        crossing -> {
          isInvestigating = false;
          List<Cut> found = new ArrayList<>();
          for (CutSurvey survey : surveys) {
            Link link = survey.broken();
            Cut cut = survey.inferCut(adjacent, crossing);
            if (cut != null
                && found.stream()
                    .noneMatch(other -> CutTable.separates(other, link.source(), link.target()))) {
              found.add(cut);
            }
          }
          onCuts.accept(found);
        });
  }

  private void proposeCuts(List<Cut> found, List<Cut> replaced) {
    if (!found.equals(replaced) && !found.isEmpty()) {
      term.proposeDecision(
          "recording that "
              + found.stream()
                  .map(cut -> describeCut(cut, "cannot reach"))
                  .collect(Collectors.joining(", and "))
              + (replaced.isEmpty() ? "" : ", in place of a wider cut"),
          LogEntry.newBuilder()
              .setUpdateCuts(CutUpdate.newBuilder().addAllAdded(found).addAllRemoved(replaced)));
    }
  }

  private void checkCut(Cut cut) {
    long nowNanos = term.getLoop().nanoTime();
    CheckState state = checkStatesByCut.computeIfAbsent(cut, _ -> new CheckState(nowNanos));
    if (nowNanos - state.failureNanos >= HEALING_NANOS) {
      term.proposeDecision(
          "assuming that " + describeCut(cut, "can reach") + " again",
          LogEntry.newBuilder().setUpdateCuts(CutUpdate.newBuilder().addRemoved(cut)));
      return;
    }
    List<Link> links = new ArrayList<>(sampleLinks(cut));
    Consumer<Map<Link, Boolean>> recordFailure =
        results -> {
          if (results.containsValue(false)) {
            state.failureNanos = nowNanos;
          }
        };
    if (cut.getAcceptsConnections()) {
      links.addAll(links.stream().map(Link::reverse).toList());
      prober.probeDelivery(links, recordFailure);
    } else {
      Stream.of(state.failedLink, state.healedLink).filter(Objects::nonNull).forEach(links::add);
      prober.probeLinks(links, recordFailure.andThen(results -> narrowCut(cut, state, results)));
    }
  }

  /** Surveys {@code cut} again if one of its links has connected twice, while another fails. */
  private void narrowCut(Cut cut, CheckState state, Map<Link, Boolean> results) {
    Link healedLink = state.healedLink;
    Link failedLink = findLink(results, false);
    state.failedLink = failedLink;
    state.healedLink = findLink(results, true);
    if (healedLink != null
        && results.getOrDefault(healedLink, false)
        && failedLink != null
        && !isInvestigating) {
      isInvestigating = true;
      runSurveys(
          List.of(new CutSurvey(failedLink, listShuffledWorkers(), List.of(healedLink))),
          found -> proposeCuts(found, List.of(cut)));
    }
  }

  private static @Nullable Link findLink(Map<Link, Boolean> results, boolean isConnected) {
    return results.entrySet().stream()
        .filter(result -> result.getValue() == isConnected)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  /** Takes the workers in turn, so one that has joined a side without a probe is next. */
  private List<Link> sampleLinks(Cut cut) {
    List<WorkerInfo> workers = listShuffledWorkers();
    workers.sort(Comparator.comparing(worker -> checkTicksByWorker.getOrDefault(worker, 0L)));
    List<Link> links =
        Link.pairWorkers(
            CutTable.selectSide(cut.getSource(), workers),
            CutTable.selectSide(cut.getTarget(), workers),
            CHECKED_LINK_COUNT);
    for (Link link : links) {
      checkTicksByWorker.put(link.source(), tickCount);
      checkTicksByWorker.put(link.target(), tickCount);
    }
    return links;
  }

  private List<WorkerInfo> listShuffledWorkers() {
    List<WorkerInfo> workers =
        term.getState().getWorkers().listWorkers().stream()
            .map(WorkerRecord::getInfo)
            .filter(prober::isOnTime)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(workers, random);
    return workers;
  }

  private String describeCut(Cut cut, String verb) {
    return describeSide(cut.getSource()) + " " + verb + " " + describeSide(cut.getTarget());
  }

  private String describeSide(CutSide side) {
    Stream<String> nodeIds =
        term.getState().getWorkers().listWorkers().stream()
            .map(WorkerRecord::getInfo)
            .filter(worker -> side.getIncarnationsList().contains(worker.getIncarnation()))
            .map(WorkerInfo::getNodeId);
    return Stream.of(side.getFailureDomainsList().stream(), side.getHostsList().stream(), nodeIds)
        .flatMap(names -> names)
        .toList()
        .toString();
  }
}
