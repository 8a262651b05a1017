package io.stagger.coordinator.core;

import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.LostDiskList;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.LostDisks;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.LostDisk;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Forgets a lost disk once a worker with an older disk of the same host has answered a later probe.
 * Being up is no proof: a machine can be replaced before its workers are declared down. The worker
 * must also listen at its advertised address, since a replaced machine may still run. A disk that
 * answers on two hosts is a clone, and from then on no evidence of another host's files.
 */
final class LostDiskProbe {
  private record AddressResult(WorkerInfo witness, List<LostDisk> disks, boolean isListening) {}

  private final Term term;
  private final WorkerSessions sessions;
  private final DirectiveSender directives;
  private final Map<LostDisk, Long> probesByDisk = new HashMap<>();
  private final Map<List<WorkerInfo>, Long> probesByDiskUsers = new HashMap<>();
  private final Set<WorkerInfo> pendingWitnesses = new HashSet<>();
  private final List<AddressResult> addressResults = new ArrayList<>();

  LostDiskProbe(Term term, WorkerSessions sessions, DirectiveSender directives) {
    this.directives = directives;
    this.term = term;
    this.sessions = sessions;
  }

  void onTick() {
    Map<Long, List<WorkerInfo>> workersByDiskId =
        term.getState().getWorkers().listWorkers().stream()
            .filter(WorkerRecord::getUp)
            .map(WorkerRecord::getInfo)
            .collect(Collectors.groupingBy(WorkerInfo::getDiskId));
    recordClonedDisks(workersByDiskId);
    probeWitnesses(workersByDiskId);
    applyAddressResults();
  }

  /** A disk that has moved is up on two hosts for some seconds too, but only one answers. */
  private void recordClonedDisks(Map<Long, List<WorkerInfo>> workersByDiskId) {
    probesByDiskUsers
        .keySet()
        .removeIf(users -> !users.equals(workersByDiskId.get(users.getFirst().getDiskId())));
    workersByDiskId.forEach((diskId, users) -> {
      if (users.size() == 1 || diskId == 0 || term.getState().getShards().isCloned(diskId)) {
        return;
      }
      long probe = probesByDiskUsers.computeIfAbsent(users, _ -> sessions.startProbe());
      List<String> hosts =
          users.stream()
              .filter(worker -> sessions.hasAnswered(worker, probe))
              .map(WorkerInfo::getHost)
              .distinct()
              .toList();
      if (hosts.size() > 1) {
        term.proposeDecision(
            "recording that %s have copies of one worker's data directory".formatted(hosts),
            LogEntry.newBuilder().setRecordClonedDisk(diskId));
      }
    });
  }

  private void probeWitnesses(Map<Long, List<WorkerInfo>> workersByDiskId) {
    List<LostDisk> disks =
        term.getState().getShards().listLostDisks().stream().map(LostDisks::getKey).toList();
    probesByDisk.keySet().retainAll(Set.copyOf(disks));
    if (disks.isEmpty()) {
      return;
    }
    Map<WorkerInfo, List<LostDisk>> disksByWitness = new LinkedHashMap<>();
    for (LostDisk disk : disks) {
      List<WorkerInfo> witnesses =
          disk.getHostDiskIdsList().stream()
              .flatMap(diskId -> workersByDiskId.getOrDefault(diskId, List.of()).stream())
              .filter(worker -> LostDisks.isWitness(worker, disk))
              .toList();
      Long probe = probesByDisk.get(disk);
      if (probe == null && !witnesses.isEmpty()) {
        probesByDisk.put(disk, sessions.startProbe());
        // If they all failed before their next heartbeats, their host's shards would be refused.
        directives.requestReplies(witnesses);
      } else if (probe != null) {
        for (WorkerInfo witness : witnesses) {
          if (sessions.hasAnswered(witness, probe)) {
            disksByWitness.computeIfAbsent(witness, _ -> new ArrayList<>()).add(disk);
          }
        }
      }
    }
    disksByWitness.forEach((witness, witnessedDisks) -> {
      if (pendingWitnesses.add(witness)) {
        term.getNetwork()
            .probeAddress(
                Peer.of(witness),
                isListening ->
                    addressResults.add(new AddressResult(witness, witnessedDisks, isListening)));
      }
    });
  }

  private void applyAddressResults() {
    LostDiskList.Builder disproved = LostDiskList.newBuilder();
    for (AddressResult result : addressResults) {
      pendingWitnesses.remove(result.witness());
      if (result.isListening()) {
        disproved.addAllDisks(result.disks());
      } else {
        // As a member of an import it would count as a witness. AddressProbe keeps it out.
        sessions.markDown(List.of(result.witness()), "its advertised address does not reach it");
      }
    }
    addressResults.clear();
    if (disproved.getDisksCount() > 0) {
      term.proposeDecision(
          "recording that hosts with new or removed workers still have their disks",
          LogEntry.newBuilder().setForgetLostDisks(disproved));
    }
  }
}
