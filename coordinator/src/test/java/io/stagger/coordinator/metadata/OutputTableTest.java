package io.stagger.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobRecord;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.CommitRequest;
import io.stagger.transport.proto.MissedPublication;
import io.stagger.transport.proto.StageAssignment;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host has missed every export, and is then a member while their holder is absent. */
class OutputTableTest {
  private static final long FIRST_PATH_HASH = 1;

  @Test
  void anAssignmentHasTheOldestOf1000MissedPublications() {
    assertAssignmentHasFirstPublication(1_000);
  }

  @Test
  @ExpectedToFail("The coordinators record the publications of only 1,000 paths.")
  void anAssignmentHasTheOldestOf1001MissedPublications() {
    assertAssignmentHasFirstPublication(1_001);
  }

  private static void assertAssignmentHasFirstPublication(int pathCount) {
    var outputs = new OutputTable();
    for (int index = 0; index < pathCount; index++) {
      long version = index + 1L;
      JobRecord.Builder export = JobRecord.newBuilder();
      export.getSpecBuilder().getExportBuilder().setLocation("/outputs/" + index);
      export
          .addStagesBuilder()
          .getAttemptBuilder()
          .getAssignmentBuilder()
          .setReservedGeneration(version)
          .addAbsentHosts("member");
      CommitRequest.Builder commit =
          CommitRequest.newBuilder().setKind(CommitKind.COMMIT_KIND_FINAL);
      commit
          .getManifestBuilder()
          .setOutputPathHash(FIRST_PATH_HASH + index)
          .setHasOutputGeneration(true);
      outputs.recordCommit(JobStage.getLastStage(export.build()), commit.build(), version);
    }
    StageAssignment.Builder assignment = StageAssignment.newBuilder().addAbsentHosts("holder");
    assignment.addMembersBuilder().setHost("member");

    outputs.addMissedPublications(assignment, new WorkerTable());

    assertThat(assignment.getMissedPublicationsList())
        .extracting(MissedPublication::getPathHash)
        .contains(FIRST_PATH_HASH);
  }
}
