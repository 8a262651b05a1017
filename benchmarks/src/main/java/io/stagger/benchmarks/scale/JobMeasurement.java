package io.stagger.benchmarks.scale;

import io.stagger.client.model.JobStatus;
import io.stagger.coordinator.proto.LogEntry.CommandCase;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The costs of one verified job.
 *
 * @param falseFailureCount how often a running worker was declared down
 */
record JobMeasurement(
    int workerCount,
    Scenario scenario,
    JobStatus job,
    UsageSampler.Summary workers,
    UsageSampler.Summary coordinators,
    Map<CommandCase, RaftLogReader.Entries> raftEntries,
    long falseFailureCount) {
  static final List<String> HEADINGS =
      List.of(
          "workers",
          "scenario",
          "job",
          "import s",
          "iterate s",
          "rounds",
          "reassigned",
          "sockets",
          "threads",
          "MiB",
          "CPU s",
          "messages/round",
          "Raft entries",
          "max entry B",
          "leader CPU s",
          "false failures",
          "repair entries");

  List<Object> listCells() {
    long messageCount =
        job.stages().stream()
            .filter(stage -> stage.name().equals("iterate"))
            .mapToLong(JobStatus.Stage::messageCount)
            .sum();
    var none = new RaftLogReader.Entries(0, 0, 0);
    var allEntries = raftEntries.values().stream().reduce(none, RaftLogReader.Entries::add);
    return List.of(
        workerCount,
        scenario.name().toLowerCase(Locale.ROOT),
        String.valueOf(job.algorithm()),
        "%.1f".formatted(job.seconds().importSeconds()),
        "%.1f".formatted(job.seconds().iterateSeconds()),
        job.rounds(),
        job.reassignedPartitions(),
        workers.socketCount(),
        workers.threadCount(),
        workers.privateMib(),
        workers.cpuSeconds(),
        "%.1f".formatted((double) messageCount / workerCount / Math.max(1, job.rounds())),
        allEntries.count(),
        allEntries.maxBytes(),
        "%.1f".formatted(coordinators.cpuSeconds().max()),
        falseFailureCount,
        raftEntries.getOrDefault(CommandCase.UPDATE_REPLICAS, none).count());
  }
}
