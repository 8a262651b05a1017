package io.stagger.coordinator.metadata;

import com.google.protobuf.ByteString;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.proto.MissedPublication;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.StageAssignment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides which hosts have taken part in a publication. Only the disk of such a host can show that
 * a user has deleted or restored the output since. Without one, the publication's record holds for
 * as long as an absent host may have its generation.
 */
final class PublicationHosts {
  private final Map<String, Long> identityVersionsByHost = new HashMap<>();
  private final Map<String, Long> joinVersionsByHost = new HashMap<>();

  PublicationHosts(WorkerTable workers) {
    for (WorkerRecord worker : workers.listWorkers()) {
      String host = worker.getInfo().getHost();
      identityVersionsByHost.merge(host, worker.getIdentityVersion(), Math::min);
      joinVersionsByHost.merge(host, worker.getJoinVersion(), Math::min);
    }
  }

  /** Adds {@code output}, if a member may have missed it and an absent host may have it. */
  void addIfMissed(PublishedOutput output, StageAssignment.Builder assignment) {
    Set<String> absentHosts = Set.copyOf(output.getAbsentHostsList());
    List<String> possibleHolders =
        assignment.getAbsentHostsList().stream()
            .filter(host -> !absentHosts.contains(host))
            .filter(host -> joinVersionsByHost.getOrDefault(host, 0L) < output.getVersion())
            .toList();
    addIfMissed(output, possibleHolders, absentHosts::contains, assignment);
  }

  void addIfMissed(
      PublishedOutput output,
      List<String> possibleHolders,
      Predicate<String> hasMissedOutput,
      StageAssignment.Builder assignment) {
    if (output.getGeneration() == 0 || possibleHolders.isEmpty()) {
      return;
    }
    BitSet staleMembers = new BitSet();
    for (int member = 0; member < assignment.getMembersCount(); member++) {
      String host = assignment.getMembers(member).getHost();
      staleMembers.set(
          member,
          hasMissedOutput.test(host)
              || identityVersionsByHost.getOrDefault(host, 0L) > output.getVersion());
    }
    if (staleMembers.isEmpty()) {
      return;
    }
    boolean needsJobJson =
        assignment.getSpec().getListingOnly()
            && staleMembers.cardinality() == assignment.getMembersCount();
    assignment.addMissedPublications(
        describePublication(output)
            .setJobJson(needsJobJson ? output.getJobJson() : "")
            .setStaleMembers(ByteString.copyFrom(staleMembers.toByteArray()))
            .addAllPossibleHolders(possibleHolders));
  }

  static MissedPublication.Builder describePublication(PublishedOutput output) {
    return MissedPublication.newBuilder()
        .setPathHash(output.getPathHash())
        .setLocation(output.getLocation())
        .setGeneration(output.getGeneration())
        .setSubmitMillis(output.getSubmitMillis());
  }
}
