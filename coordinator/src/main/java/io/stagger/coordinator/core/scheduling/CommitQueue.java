package io.stagger.coordinator.core.scheduling;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.CatalogRules;
import io.stagger.coordinator.metadata.CommitRule;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.StageCommit;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.CommitRequest;
import io.stagger.transport.proto.CopyResult;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.LeaderReply;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.transport.proto.StageKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Holds workers' commit requests until they can be proposed, and answers them. */
public final class CommitQueue {
  private record Request(Peer sender, StageCommit commit) {
    long getId() {
      return commit.getRequest().getRequestId();
    }

    Request addHolders(CommitRepair repair) {
      StageCommit.Builder repaired = commit.toBuilder();
      repaired
          .getRequestBuilder()
          .setManifest(repair.addHolders(commit.getRequest().getManifest()));
      return new Request(sender, repaired.build());
    }
  }

  private final Term term;
  private final WorkerSessions sessions;
  private final Admission admission;
  private final JobMonitor monitor;
  private final JobAborter aborter;
  private final CommitRule rule;
  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private final Map<Long, CommitRepair> repairs = new HashMap<>();
  private final Set<Long> proposedIds = new HashSet<>();

  public CommitQueue(
      Term term,
      WorkerSessions sessions,
      Admission admission,
      JobMonitor monitor,
      JobAborter aborter) {
    this.term = term;
    this.sessions = sessions;
    this.admission = admission;
    this.monitor = monitor;
    this.aborter = aborter;
    rule = new CommitRule(term.getState());
  }

  public void addRequest(Peer sender, CommitRequest message) {
    Request request =
        new Request(
            sender,
            StageCommit.newBuilder()
                .setIncarnation(sender.incarnation())
                .setRequest(message)
                .setReleasesUploads(true)
                .build());
    // A retry must not replace a request whose blocks have gained holders.
    processRequest(requests.computeIfAbsent(request.getId(), _ -> request));
  }

  public void onCopyResult(Peer sender, CopyResult result) {
    repairs.values().forEach(repair -> repair.recordResult(sender.incarnation(), result));
  }

  public void processRequests() {
    repairs.keySet().retainAll(requests.keySet());
    repairs.forEach(
        (id, repair) -> requests.computeIfPresent(id, (_, request) -> request.addHolders(repair)));
    List.copyOf(requests.values()).forEach(this::processRequest);
  }

  private void processRequest(Request request) {
    if (proposedIds.contains(request.getId())) {
      return;
    }
    switch (rule.evaluateCommit(request.commit())) {
      case COMMITTED -> answerRequest(request, true);
      case REJECTED -> answerRequest(request, false);
      case FENCED -> requests.remove(request.getId());
      case DEFERRED -> {}
      case UNDER_REPLICATED -> {
        if (!repairs
            .computeIfAbsent(request.getId(), _ -> new CommitRepair(term, sessions))
            .tryRequestCopies(request.commit().getRequest().getManifest())) {
          answerRequest(request, false);
        }
      }
      case CONFLICTING -> resolveConflict(request.commit().getRequest());
      case ACCEPTABLE -> {
        if (checkInputUnchanged(request.commit().getRequest())
            && isAdmitted(request.commit().getRequest())) {
          proposedIds.add(request.getId());
          term.proposeEntry(
              LogEntry.newBuilder().setCommit(request.commit()),
              _ -> {
                proposedIds.remove(request.getId());
                processRequest(request);
              },
              failure -> onProposalFailed(request, failure));
        }
      }
    }
  }

  /** The request stays queued until its attempt ends, so a failed proposal is repeated. */
  private void resolveConflict(CommitRequest request) {
    JobStage stage =
        Objects.requireNonNull(term.getState().getJobs().findAttempt(request.getAttemptId()));
    CatalogRules.Conflict conflict =
        new CatalogRules(term.getState()).findConflict(stage, request.getManifest()).orElseThrow();
    Failure failure =
        Failure.newBuilder()
            .setKind(
                stage.getKind() == StageKind.STAGE_KIND_EXPORT
                    ? FailureKind.FAILURE_KIND_REFUSED
                    : FailureKind.FAILURE_KIND_INVALID_INPUT)
            .setMessage(conflict.message())
            .build();
    switch (conflict.remedy()) {
      case AWAIT_EXPORT -> monitor.setWaitReason(stage.job().getId(), conflict.message());
      case RESTART -> aborter.abortAttempt(stage, conflict.message());
      case AWAIT_HOSTS -> aborter.failAttempt(stage, failure, /* needsAllHosts= */ true);
      case NONE -> aborter.failJob(stage.job(), failure);
    }
  }

  /** The next reconciliation proposes the request again, unless the log can never take it. */
  private void onProposalFailed(Request request, Throwable failure) {
    proposedIds.remove(request.getId());
    CommitRequest commit = request.commit().getRequest();
    JobStage stage = term.getState().getJobs().findAttempt(commit.getAttemptId());
    if (stage != null
        && failure instanceof StaggerException e
        && e.getCode() == ErrorCode.REFUSED) {
      aborter.failJob(
          stage.job(),
          FailureKind.FAILURE_KIND_REFUSED,
          "a manifest of %d blocks is too large (%s); lower partitions-per-worker"
              .formatted(commit.getManifest().getEntriesCount(), e.getMessage()));
    }
  }

  private void answerRequest(Request request, boolean committed) {
    requests.remove(request.getId());
    LeaderReply.Builder reply =
        LeaderReply.newBuilder().setRequestId(request.getId()).setCommitted(committed);
    term.sendMessage(request.sender(), LeaderMessage.newBuilder().setReply(reply));
  }

  /** A stage that runs again must list and read the data that the job has read before. */
  private boolean checkInputUnchanged(CommitRequest request) {
    JobStage stage =
        Objects.requireNonNull(term.getState().getJobs().findAttempt(request.getAttemptId()));
    String name =
        InputChanges.findChangedInput(
            term.getState().getJobs(), stage.job(), request.getManifest().getSummary());
    if (name != null) {
      aborter.failJob(
          stage.job(),
          FailureKind.FAILURE_KIND_INVALID_INPUT,
          "the files of '%s' have changed since the job first read them".formatted(name));
      return false;
    }
    String difference =
        InputChanges.findChangedShape(
            term.getState().getJobs(), stage.job(), request.getManifest().getSummary());
    if (difference != null) {
      aborter.failJob(
          stage.job(),
          FailureKind.FAILURE_KIND_INVALID_INPUT,
          "the input is not read as the job first read it: " + difference);
      return false;
    }
    var verdict = aborter.getChangeTimes().comparePass(stage, request.getManifest().getSummary());
    switch (verdict) {
      case UNCHANGED -> {}
      case NEEDS_ANOTHER_ATTEMPT ->
          aborter.abortAttempt(
              stage, "the inodes of its files keep changing, so it reads them twice");
      case CHANGED ->
          aborter.failJob(
              stage.job(),
              FailureKind.FAILURE_KIND_INVALID_INPUT,
              "the input changed during the import: two imports have read different rows");
    }
    return verdict == ChangeTimePolicy.Verdict.UNCHANGED;
  }

  /** An import's commit carries the job's estimate, and waits until that fits. */
  private boolean isAdmitted(CommitRequest request) {
    JobStage stage =
        Objects.requireNonNull(term.getState().getJobs().findAttempt(request.getAttemptId()));
    ResourceEstimate estimate = request.getManifest().getEstimate();
    if (stage.getKind() != StageKind.STAGE_KIND_IMPORT || !request.getManifest().hasEstimate()) {
      return true;
    }
    boolean isListing = request.getKind() == CommitKind.COMMIT_KIND_CHECKPOINT;
    if (!isListing
        && (!admission.isSpaceKnown(stage)
            || refuseIfShort(stage, admission.findResultShortage(stage, request.getManifest())))) {
      return false;
    } else if (stage.getAttempt().hasLayout()) {
      return true;
    }
    // The import's own blocks take disk space after its listing.
    boolean isFirstListing = isListing && !stage.job().hasReservation();
    if (isFirstListing) {
      admission.recordInitialSpace(stage);
    }
    String shortage =
        admission.findShortage(
            isFirstListing ? estimate : estimate.toBuilder().clearDiskBytes().build(),
            stage.listLiveWorkers());
    if (shortage == null && !isListing) {
      JobSpec spec = stage.job().getSpec();
      // A worker that takes over points maps their blocks, but needs the memory for their state.
      shortage =
          spec.getDatasetKind() == DatasetKind.DATASET_KIND_GRAPH
              ? admission.findGraphShortage(spec, request.getManifest(), stage.listLiveWorkers())
              : admission.findRecoveryShortage(estimate, stage.listLiveWorkers());
    }
    return !refuseIfShort(stage, shortage)
        && monitor.proceedUnlessBlocked(
            stage.job(), admission.reserveMemory(stage.job(), estimate, stage.listLiveWorkers()));
  }

  private boolean refuseIfShort(JobStage stage, @Nullable String shortage) {
    if (shortage != null) {
      aborter.refuseAttempt(stage, shortage);
    }
    return shortage != null;
  }
}
