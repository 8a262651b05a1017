package io.stagger.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.stagger.client.model.JobState;
import io.stagger.client.model.JobStatus;
import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.proto.ClusterView;
import io.stagger.coordinator.proto.WorkerState;
import io.stagger.coordinator.proto.WorkerView;
import io.stagger.coordinator.raft.RaftStatus;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** One scrape. Every coordinator reports on itself, and only the leader on the cluster. */
final class PrometheusMetrics {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  private PrometheusMetrics() {}

  static Response collectMetrics(ClusterService service, RaftStatus raft) {
    var metrics = new PrometheusMetrics();
    try {
      metrics.addCoordinator(raft);
      if (raft.leader()) {
        long nowMillis = System.currentTimeMillis();
        metrics.addCluster(ServiceCalls.awaitReply(service.getCluster()));
        metrics.addJobs(
            ServiceCalls.awaitReply(service.listJobs()).stream()
                .map(job -> JobDocuments.convertJob(job, nowMillis))
                .toList());
      }
      return new Response(
          200,
          "text/plain; version=0.0.4; charset=utf-8",
          metrics.registry.scrape().getBytes(UTF_8));
    } finally {
      metrics.registry.close();
    }
  }

  private void addCoordinator(RaftStatus raft) {
    new JvmMemoryMetrics().bindTo(registry);
    addGauge("coordinator_leader", "1 on the leader", raft.leader() ? 1 : 0);
    addGauge("coordinator_voting", "1 once this coordinator has caught up", raft.voting() ? 1 : 0);
    addGauge("raft_term", "Current Raft term", raft.term());
    addGauge("raft_applied_index", "Last applied Raft entry", raft.appliedIndex());
  }

  private void addCluster(ClusterView cluster) {
    addGauge(
        "failure_domains_required",
        "Failure domains that a job needs",
        cluster.getRequiredFailureDomains());
    addGauge(
        "failure_domains_answering",
        "Failure domains that answer",
        cluster.getAnsweringFailureDomains());
    addGauge("blocks", "Stored blocks", cluster.getBlockCount());
    addGauge(
        "blocks_under_replicated",
        "Blocks with too few live copies",
        cluster.getUnderReplicatedBlockCount());
    addGauge("blocks_unavailable", "Blocks with no live copy", cluster.getUnavailableBlockCount());
    for (WorkerState state : EnumSet.complementOf(EnumSet.of(WorkerState.UNRECOGNIZED))) {
      long count =
          cluster.getWorkersList().stream().filter(worker -> worker.getState() == state).count();
      addGauge("workers", "Registered workers", count, "state", JobDocuments.getShortName(state));
    }
    for (WorkerView worker : cluster.getWorkersList()) {
      String[] labels = {"worker", worker.getInfo().getNodeId()};
      addGauge("worker_block_bytes", "Bytes of stored blocks", worker.getBlockBytes(), labels);
      if (worker.getState() != WorkerState.WORKER_STATE_DOWN) {
        addGauge("worker_free_disk_bytes", "Free disk space", worker.getFreeDiskBytes(), labels);
      }
    }
  }

  /** Series are labelled by algorithm and not by job, so their number stays bounded. */
  private void addJobs(List<JobStatus> jobs) {
    for (JobState state : JobState.values()) {
      long count = jobs.stream().filter(job -> job.state() == state).count();
      addGauge("jobs", "Retained jobs", count, "state", state.name());
    }
    Map<String, JobStatus> latestJobs = new TreeMap<>();
    Map<String, Long> completionSeconds = new TreeMap<>();
    for (JobStatus job : jobs) {
      String algorithm = Objects.requireNonNullElse(job.algorithm(), "import");
      latestJobs.put(algorithm, job);
      if (job.state() == JobState.COMPLETE && job.endTime() != null) {
        completionSeconds.merge(
            algorithm, Instant.parse(job.endTime()).getEpochSecond(), Math::max);
      }
    }
    latestJobs.forEach(this::addLatestJob);
    completionSeconds.forEach((algorithm, seconds) ->
        addGauge(
            "last_completion_timestamp_seconds",
            "When a job last completed",
            seconds,
            "algorithm",
            algorithm));
  }

  private void addLatestJob(String algorithm, JobStatus job) {
    String[] labels = {"algorithm", algorithm};
    addGauge("latest_job_seconds", "Wall time so far", job.seconds().total(), labels);
    addGauge("latest_job_rounds", "Rounds so far", job.rounds(), labels);
    addGauge(
        "latest_job_wait_fraction",
        "Share of worker time spent waiting",
        job.waitFraction(),
        labels);
    addGauge(
        "latest_job_reassigned_partitions",
        "Partitions that changed owner",
        job.reassignedPartitions(),
        labels);
    job.findMetric("errorBound")
        .ifPresent(
            bound -> addGauge("latest_job_error_bound", "Certified error bound", bound, labels));
  }

  private void addGauge(String name, String description, Number value, String... labels) {
    Gauge.builder("stagger_" + name, () -> value)
        .description(description)
        .tags(labels)
        .register(registry);
  }
}
