package io.stagger.benchmarks.profile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.stagger.benchmarks.profile.JobTrace.Span;
import io.stagger.benchmarks.profile.JobTrace.TaskName;
import io.stagger.benchmarks.profile.JobTrace.TaskTotal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Workers of two cores parse from time 0, and then all build from 30 to 40 s. */
class ProfileTest {
  private static final Window JOB = new Window(0, 40);

  private final Map<String, JobTrace.Worker> workers = new HashMap<>();
  private final List<Recording> recordings = new ArrayList<>();

  @Test
  void phasesHaveTheEndsOfTheirWorkersAndFollowEachOther() {
    for (int index = 1; index <= 20; index++) {
      addWorker("worker-" + index, index, index, 1, 100, "NORMAL");
    }

    List<Phase> phases = Phases.listPhases(createTrace(Map.of()), JOB);

    assertThat(phases)
        .extracting(Phase::name)
        .containsExactly("import: before parse", "import: parse", "import: build");
    Phase parse = phases.get(1);
    assertThat(List.of(parse.getEnd(0.5), parse.getEnd(0.9), parse.getEnd(1)))
        .containsExactly(10.0, 18.0, 20.0);
    assertThat(phases.getLast().getBody()).isEqualTo(new Window(20, 40));
  }

  @Test
  void aTaskThatAFewWorkersRepeatMuchLaterEndsWithItsFirstRun() {
    for (int index = 1; index <= 3; index++) {
      List<Span> spans = new ArrayList<>(List.of(new Span("parse", new Window(0, index))));
      if (index == 1) {
        spans.add(new Span("parse", new Window(20, 21)));
      }
      var total = new TaskTotal(new Window(0, spans.getLast().window().end()), 2, 1);
      workers.put(
          "worker-" + index,
          new JobTrace.Worker(
              "worker-" + index, Map.of(new TaskName("import", "parse"), total), spans, List.of()));
    }

    Phase parse = Phases.listPhases(createTrace(Map.of()), JOB).getLast();

    assertThat(List.of(parse.getEnd(0), parse.getEnd(1))).containsExactly(1.0, 3.0);
  }

  @Test
  void idleTimeAfterAWorkersEndIsAWaitForOthers() {
    addWorker("worker-early", 10, 10, 1, 100, "NORMAL");
    addWorker("worker-late", 20, 20, 1, 100, "NORMAL");
    JobTrace trace = createTrace(Map.of());
    Phase parse = Phases.listPhases(trace, JOB).get(1);
    var usage = new WorkerUsage(recordings, trace, JOB);

    Map<CoreUse, Double> shares =
        usage.computeShares(usage.listSamples(), parse.getBody(), parse.efforts());

    // Of 80 core-seconds, 30 compute. The early worker then has 20, and 30 had no second task.
    assertThat(shares.get(CoreUse.COMPUTE)).isCloseTo(30 / 80.0, within(1e-9));
    assertThat(shares.get(CoreUse.OTHERS_WAIT)).isCloseTo(20 / 80.0, within(1e-9));
    assertThat(shares.get(CoreUse.MESSAGE_WAIT)).isCloseTo(30 / 80.0, within(1e-9));
  }

  @Test
  void namesTheCauseOfEachWorkerInTheTail() {
    for (int index = 0; index < 54; index++) {
      addWorker("worker-" + index, 10, 10, 5, 100, "NORMAL");
    }
    addWorker("worker-slowed", 20, 20, 5, 100, "SLOWED");
    addWorker("worker-noticed", 20, 20, 5, 100, "NOTICED");
    addWorker("worker-old", 20, 20, 5, 200, "NORMAL");
    addWorker("worker-hub", 20, 20, 5, 100, "NORMAL");
    addWorker("worker-loaded", 20, 20, 10, 100, "NORMAL");
    addWorker("worker-starved", 20, 10, 5, 100, "NORMAL");
    JobTrace trace = createTrace(Map.of());

    var causes =
        new TailCauses(
            trace, new WorkerUsage(recordings, trace, JOB), Phases.listPhases(trace, JOB).get(1));

    assertThat(
            causes.listFindings().stream()
                .collect(Collectors.toMap(TailCauses.Finding::workerId, TailCauses.Finding::cause)))
        .isEqualTo(
            Map.of(
                "worker-slowed", "slowed",
                "worker-noticed", "fault",
                "worker-old", "slower processor",
                "worker-hub", "longer tasks",
                "worker-loaded", "more tasks",
                "worker-starved", "waiting"));
  }

  @Test
  void aRoundEndsBeforeTheNextOnesTasksAlthoughItIsReportedLater() {
    for (int index = 1; index <= 2; index++) {
      List<Span> spans =
          List.of(
              new Span("map", new Window(0, index)), new Span("map", new Window(2.2, 3 + index)));
      var totals =
          Map.of(new TaskName("iterate", "map"), new TaskTotal(new Window(0, 3 + index), 3, 2));
      workers.put(
          "worker-" + index, new JobTrace.Worker("worker-" + index, totals, spans, List.of()));
    }

    List<Phase> rounds = Phases.listRounds(createTrace(Map.of(0L, 0.0, 1L, 2.5, 2L, 5.3)));

    assertThat(rounds)
        .extracting(round -> List.of(round.getEnd(0.5), round.getEnd(1)))
        .containsExactly(List.of(1.0, 2.0), List.of(4.0, 5.0));
  }

  private JobTrace createTrace(Map<Long, Double> roundEnds) {
    return new JobTrace(workers, new TreeMap<>(roundEnds), 0, 0);
  }

  /** One thread parses for the last {@code busySeconds} before {@code end}. */
  private void addWorker(
      String id, int end, int busySeconds, int taskCount, int probeMicros, String condition) {
    var parse = new Window(end - busySeconds, end);
    workers.put(
        id,
        new JobTrace.Worker(
            id,
            Map.of(
                new TaskName("import", "parse"), new TaskTotal(parse, busySeconds, taskCount),
                new TaskName("import", "build"), new TaskTotal(new Window(30, 40), 10, 1)),
            List.of(new Span("parse", parse)),
            List.of()));
    List<String> lines =
        new ArrayList<>(
            List.of(
                "processor\tmodel\t" + probeMicros + "\tavx2",
                "start\t0",
                "nodes\t" + id,
                "columns\tthread.compute\tcpu.user\tcpu.idle\tlevel." + condition));
    for (int second = 0; second < 30; second++) {
      lines.add(
          parse.contains(second + 0.5)
              ? "sample\t1000\t100\t100\t100\t1"
              : "sample\t1000\t\t\t200\t1");
    }
    recordings.add(Recording.parseLines(id, lines));
  }
}
