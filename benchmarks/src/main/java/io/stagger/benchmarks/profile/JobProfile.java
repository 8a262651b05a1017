package io.stagger.benchmarks.profile;

import io.stagger.benchmarks.profile.Recording.Sample;
import io.stagger.cli.console.TextFormat;
import io.stagger.client.model.JobStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Formats the tables that show where one job's time went. Times count from its submission. */
final class JobProfile {
  private static final int INTERVAL_COUNT = 20;
  private static final double MIN_TAIL_SHARE = 0.005;
  private static final List<String> USAGE_HEADINGS =
      Stream.concat(
              Stream.of(CoreUse.values()).map(use -> use.heading),
              Stream.of("(system)", "sent", "read", "written", "faults", "resent"))
          .toList();

  private final JobStatus status;
  private final JobTrace trace;
  private final Window job;
  private final WorkerUsage usage;
  private final MachineSummary machines;
  private final List<Phase> phases;
  private final List<Phase> rounds;

  JobProfile(JobStatus status, JobTrace trace, List<Recording> recordings) {
    this.status = status;
    this.trace = trace;
    double start = Instant.parse(status.submitTime()).toEpochMilli() / 1e3;
    job = new Window(start, start + status.seconds().total());
    usage = new WorkerUsage(recordings, trace, job);
    machines = new MachineSummary(recordings, usage, job);
    phases = new ArrayList<>(Phases.listPhases(trace, job));
    if (status.seconds().exportSeconds() > 0) {
      phases.add(
          usage.estimatePhase(
              "export", new Window(job.end() - status.seconds().exportSeconds(), job.end())));
    }
    rounds = Objects.equals(status.algorithm(), "kmeans") ? Phases.listRounds(trace) : List.of();
  }

  String formatText() {
    List<Phase> explained = new ArrayList<>(phases);
    List<Phase> selectedRounds = selectRounds();
    explained.addAll(selectedRounds);
    return Stream.of(
            formatHeading(),
            formatPhases(explained),
            explained.stream()
                .filter(phase ->
                    selectedRounds.contains(phase)
                        || phase.getEnd(1) - phase.getEnd(0.9) >= MIN_TAIL_SHARE * job.getSeconds())
                .map(phase -> new TailCauses(trace, usage, phase).formatText())
                .collect(Collectors.joining("\n")),
            formatRounds(),
            formatFaults(),
            formatTasks(),
            formatIntervals(),
            machines.formatText(Phases.listTasks(trace).values()))
        .map(String::strip)
        .filter(text -> !text.isEmpty())
        .collect(Collectors.joining("\n\n"));
  }

  private String formatHeading() {
    double computeShare =
        usage.computeShares(usage.listSamples(), job, Map.of()).getOrDefault(CoreUse.COMPUTE, 0.0);
    return "%s in %.1f s, %d workers, %d rounds. Stages, of which an import may still copy blocks during the iteration: %s.%nIts compute threads' CPU time would fill all cores for %.1f s. The trace has %.0f%% of the iteration's task time, merged within %.2f s."
        .formatted(
            status.state(),
            job.getSeconds(),
            trace.workers().size(),
            status.rounds(),
            status.stages().stream()
                .map(stage ->
                    "%s %.1f s in %d attempts"
                        .formatted(stage.name(), stage.seconds(), stage.attemptCount()))
                .collect(Collectors.joining(", ")),
            computeShare * job.getSeconds(),
            100 * trace.computeCoverage(),
            trace.mergeSeconds());
  }

  /**
   * Returns the seeding, the first round, and of the others their whole, the median and the worst.
   */
  private List<Phase> selectRounds() {
    int firstCount =
        !rounds.isEmpty() && rounds.getFirst().name().equals(Phases.SEEDING_NAME) ? 2 : 1;
    List<Phase> selected = new ArrayList<>(rounds.stream().limit(firstCount).toList());
    List<Phase> sorted =
        rounds.stream()
            .skip(firstCount)
            .sorted(Comparator.comparingDouble(this::getRoundSeconds))
            .toList();
    if (!sorted.isEmpty()) {
      Phase typical = sorted.get((sorted.size() - 1) / 2);
      Phase worst = sorted.getLast();
      selected.add(
          new Phase("later rounds", rounds.get(firstCount).start(), rounds.getLast().efforts()));
      selected.add(new Phase("typical: " + typical.name(), typical.start(), typical.efforts()));
      selected.add(new Phase("worst: " + worst.name(), worst.start(), worst.efforts()));
    }
    return selected;
  }

  String formatMarkdown() {
    var text = new StringBuilder(formatHeading() + "\n\n");
    List<String> headings =
        List.of(
            "Phase",
            "From",
            "50%",
            "90%",
            "Last",
            "Tail",
            "Compute",
            "GC, JIT",
            "Network, kernel",
            "Disk",
            "Steal",
            "Idle",
            "Idle for",
            "After the 90%");
    text.append(formatMarkdownRow(headings)).append("|---".repeat(headings.size())).append("|\n");
    for (Phase phase : Stream.concat(phases.stream(), selectRounds().stream()).toList()) {
      Map<CoreUse, Double> shares =
          usage.computeShares(usage.listSamples(), phase.getBody(), phase.efforts());
      List<Object> cells =
          new ArrayList<>(List.of(phase.name(), formatTime(phase.getBody().start())));
      cells.addAll(formatEnds(phase));
      for (CoreUse.Group group : CoreUse.Group.values()) {
        cells.add(
            "%.0f%%"
                .formatted(
                    100
                        * shares.entrySet().stream()
                            .filter(share -> share.getKey().group == group)
                            .mapToDouble(Map.Entry::getValue)
                            .sum()));
      }
      shares.keySet().removeIf(use -> use.group != CoreUse.Group.IDLE);
      cells.add(CoreUse.formatShares(shares).replace("w:", ""));
      cells.add(new TailCauses(trace, usage, phase).formatSummary());
      text.append(formatMarkdownRow(cells));
    }
    return text + "\n" + formatFaults();
  }

  private static String formatMarkdownRow(List<?> cells) {
    return cells.stream().map(String::valueOf).collect(Collectors.joining(" | ", "| ", " |\n"));
  }

  private double getRoundSeconds(Phase round) {
    int nextIndex = rounds.indexOf(round) + 1;
    return (nextIndex < rounds.size() ? rounds.get(nextIndex).start() : round.getEnd(1))
        - round.start();
  }

  private String formatPhases(List<Phase> selected) {
    return TextFormat.formatTable(
        Stream.concat(
                Stream.of("phase", "from", "50%", "90%", "last", "tail"), USAGE_HEADINGS.stream())
            .toList(),
        selected,
        phase -> {
          List<Object> cells =
              new ArrayList<>(List.of(phase.name(), formatTime(phase.getBody().start())));
          cells.addAll(formatEnds(phase));
          cells.addAll(formatUsage(phase.getBody(), phase.efforts()));
          return cells;
        });
  }

  private String formatRounds() {
    return rounds.isEmpty()
        ? ""
        : rounds.stream()
            .map(round ->
                "%.1f (%.1f, %.1f, %.1f)"
                    .formatted(
                        getRoundSeconds(round),
                        round.getEnd(0.5) - round.start(),
                        round.getEnd(0.9) - round.start(),
                        round.getEnd(1) - round.start()))
            .collect(
                Collectors.joining(
                    ", ", "Seconds of any seeding and each round (50%, 90%, last): ", ""));
  }

  private String formatFaults() {
    return trace.workers().values().stream()
        .flatMap(worker -> worker.faults().stream())
        .collect(
            Collectors.groupingBy(
                JobTrace.Span::name,
                TreeMap::new,
                Collectors.summarizingDouble(fault -> fault.window().getSeconds())))
        .entrySet()
        .stream()
        .map(kind ->
            "The leader saw a worker %s %d times, for %.1f s on average and at most %.1f s."
                .formatted(
                    kind.getKey(),
                    kind.getValue().getCount(),
                    kind.getValue().getAverage(),
                    kind.getValue().getMax()))
        .collect(Collectors.joining("\n"));
  }

  private String formatTasks() {
    return TextFormat.formatTable(
        List.of(
            "task",
            "workers",
            "from",
            "90% began",
            "50%",
            "90%",
            "last",
            "tail",
            "tasks/worker",
            "thread s/worker",
            "max"),
        List.copyOf(Phases.listTasks(trace).entrySet()),
        entry -> {
          Phase task = entry.getValue();
          int workerCount = task.efforts().size();
          List<Object> cells =
              new ArrayList<>(
                  List.of(
                      entry.getKey().stage() + ": " + task.name(),
                      workerCount,
                      formatTime(task.start())));
          cells.add(
              formatTime(Phase.computeQuantile(trace.findStarts(entry.getKey()).values(), 0.9)));
          cells.addAll(formatEnds(task));
          cells.add(
              task.efforts().values().stream().mapToLong(Phase.Effort::taskCount).sum()
                  / workerCount);
          cells.add("%.2f".formatted(task.sumBusySeconds() / workerCount));
          cells.add(
              "%.2f"
                  .formatted(
                      task.efforts().values().stream()
                          .mapToDouble(Phase.Effort::busySeconds)
                          .max()
                          .orElse(0)));
          return cells;
        });
  }

  private String formatIntervals() {
    int count = Math.clamp((long) job.getSeconds(), 1, INTERVAL_COUNT);
    double seconds = job.getSeconds() / count;
    return TextFormat.formatTable(
        Stream.concat(Stream.of("until"), USAGE_HEADINGS.stream()).toList(),
        IntStream.range(0, count)
            .mapToObj(index ->
                new Window(job.start() + index * seconds, job.start() + (index + 1) * seconds))
            .toList(),
        window ->
            Stream.concat(
                    Stream.of(formatTime(window.end())), formatUsage(window, Map.of()).stream())
                .toList());
  }

  private List<Object> formatEnds(Phase phase) {
    return List.of(
        formatTime(phase.getEnd(0.5)),
        formatTime(phase.getEnd(0.9)),
        formatTime(phase.getEnd(1)),
        "%.1f".formatted(phase.getEnd(1) - phase.getEnd(0.9)));
  }

  private List<Object> formatUsage(Window window, Map<String, Phase.Effort> efforts) {
    Map<CoreUse, Double> shares = usage.computeShares(usage.listSamples(), window, efforts);
    Stream<ToDoubleFunction<Sample>> figures =
        Stream.of(
            sample -> 100 * sample.getCores("node.system") / sample.getLevel("cores"),
            sample -> CoreUse.getMibPerSecond(sample, "sentKib."),
            sample -> sample.getRate("disk.readMib"),
            sample -> sample.getRate("disk.writtenMib"),
            sample -> sample.getRate("node.majorFaults"),
            sample -> sample.getRate("retransmissions"));
    return Stream.concat(
            Stream.of(CoreUse.values()).map(use -> 100 * shares.getOrDefault(use, 0.0)),
            figures.map(figure -> WorkerUsage.computeMean(usage.listSamples(), window, figure)))
        .<Object>map(value -> value < 0.5 ? "-" : "%.0f".formatted(value))
        .toList();
  }

  private String formatTime(double time) {
    return "%.1f".formatted(time - job.start());
  }
}
