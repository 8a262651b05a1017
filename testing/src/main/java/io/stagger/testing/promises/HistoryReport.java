package io.stagger.testing.promises;

import io.stagger.testing.promises.Event.Call;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints what a history covers, and the promises that it breaks. */
final class HistoryReport {
  private HistoryReport() {}

  /** Returns the exit code: 0 if jobs completed and no promise is broken, otherwise 1. */
  static int printReport(History history) throws IOException {
    List<Event> events = history.readEvents();
    List<Violation> violations = PromiseChecker.findViolations(events);
    List<Call> calls = History.selectEvents(events, Call.class).toList();
    List<Event.Fault> faults = History.selectEvents(events, Event.Fault.class).toList();
    violations.forEach(
        violation -> System.out.println(violation.rule() + ": " + violation.evidence()));
    System.out.println("History: " + history.file());
    printCounts("Faults", faults.stream().map(fault -> fault.kind().name()));
    printCounts(
        "Calls",
        calls.stream()
            .map(call ->
                call.operation() + " " + (call.error() == null ? "OK" : call.error().code())));
    List<JobPlan> completePlans = listPlans(calls, Call::showsCompletion);
    List<JobPlan> reassignedPlans =
        listPlans(calls, call -> call.job() != null && call.job().reassignedPartitions() > 0);
    printCounts("Complete jobs", completePlans.stream().map(plan -> plan.workload().name()));
    printCounts("Their sources", completePlans.stream().map(plan -> plan.source().name()));
    printCounts(
        "Jobs with reassignment", reassignedPlans.stream().map(plan -> plan.workload().name()));
    printLargeJobDurations(calls);
    printCounts("Violations", violations.stream().map(violation -> violation.rule().name()));
    System.out.printf(
        "%d faults, %d complete jobs (%d with reassignment), %d results and %d intermediate rounds read, %d violations%n",
        faults.size(),
        completePlans.size(),
        reassignedPlans.size(),
        calls.stream().filter(Call::hasFinalOutput).count(),
        calls.stream().filter(call -> call.output() != null && !call.showsCompletion()).count(),
        violations.size());
    return violations.isEmpty() && !completePlans.isEmpty() ? 0 : 1;
  }

  /** Prints the time from each large job's first submission until a client saw it complete. */
  private static void printLargeJobDurations(List<Call> calls) {
    Map<JobPlan, Long> startMillis = new HashMap<>();
    Map<JobPlan, Long> seconds = new LinkedHashMap<>();
    for (Call call : calls) {
      long start = startMillis.computeIfAbsent(call.plan(), _ -> call.startMillis());
      if (call.plan().workload().isLarge() && call.showsCompletion()) {
        seconds.putIfAbsent(call.plan(), (call.endMillis() - start) / 1000);
      }
    }
    if (!seconds.isEmpty()) {
      System.out.println("Seconds of large jobs: " + seconds.values());
    }
  }

  private static List<JobPlan> listPlans(List<Call> calls, Predicate<Call> condition) {
    return calls.stream().filter(condition).map(Call::plan).distinct().toList();
  }

  private static void printCounts(String title, Stream<String> names) {
    System.out.println(
        title
            + ": "
            + names.collect(
                Collectors.groupingBy(name -> name, TreeMap::new, Collectors.counting())));
  }
}
