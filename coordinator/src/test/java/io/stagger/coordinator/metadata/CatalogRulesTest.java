package io.stagger.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.coordinator.core.OutputQuery;
import io.stagger.coordinator.metadata.CatalogRules.Conflict;
import io.stagger.coordinator.metadata.CatalogRules.Remedy;
import io.stagger.coordinator.metadata.CommitRule.Verdict;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.RecordRestore;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.ImportedOutput;
import io.stagger.transport.proto.Manifest;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CatalogRulesTest {
  private final OutputLog log = new OutputLog(ClusterState.METADATA_VERSION);
  private final String jobId = log.computeResult();
  private final long oldGeneration = log.exportResult(jobId, "/out");
  private final long generation = log.exportResult(jobId, "/out");

  @Test
  void anImportCommitsOnlyTheRecordedGeneration() {
    assertThat(commitListing(generation, false)).isEmpty();
    assertThat(commitListing(generation + 1, false)).contains(Remedy.NONE);
    assertThat(commitListing(oldGeneration, false)).contains(Remedy.NONE);
    assertThat(commitListing(oldGeneration, true)).contains(Remedy.NONE);
    assertThat(commitListing(0, false)).contains(Remedy.NONE);

    log.markDown(3);
    assertThat(commitListing(oldGeneration, false)).contains(Remedy.AWAIT_HOSTS);
  }

  @Test
  void aDeletedOutputAdmitsOnlyCopiesAndPlainFiles() {
    log.deleteOutput("/out", generation);

    assertThat(commitListing(generation, false)).contains(Remedy.NONE);
    assertThat(commitListing(oldGeneration, false)).contains(Remedy.NONE);
    assertThat(commitListing(generation, true)).isEmpty();
    assertThat(commitListing(0, false)).isEmpty();
  }

  @Test
  void aDeletedOutputAdmitsTheGenerationOfAnotherPath() {
    long otherGeneration = log.exportResult(jobId, "/other");
    log.deleteOutput("/out", log.exportResult(jobId, "/out"));

    assertThat(commitListing(otherGeneration, false)).isEmpty();
  }

  @Test
  void aDeletedOutputRefusesAGenerationBeyondItsHistory() {
    long lastGeneration = 0;
    for (int index = 0; index < 102; index++) {
      lastGeneration = log.exportResult(jobId, "/out");
    }
    log.deleteOutput("/out", lastGeneration);

    assertThat(log.getOutput("/out").getEarlierGenerationsCount()).isEqualTo(100);
    assertThat(commitListing(oldGeneration, false)).contains(Remedy.NONE);
  }

  @Test
  void aListingDuringAnExportWaitsForItsEndAndIsRepeated() {
    String exportId = log.startExport(jobId, "/out");
    log.commitRecord(exportId, "/out");
    String importId = log.startImport();
    assertThat(commitListing(importId, generation, false)).contains(Remedy.AWAIT_EXPORT);

    log.finishExport(exportId, "/out");

    assertThat(commitListing(importId, generation, false)).contains(Remedy.RESTART);
    assertThat(commitListing(generation, false)).contains(Remedy.NONE);
  }

  @Test
  void aFailedExportAfterAJoinLeavesTheOldGenerationOutdated() {
    log.registerWorker(4);
    String exportId = log.startExport(jobId, "/out");
    log.commitAttempt(exportId, "/out");
    log.endJob(exportId, JobState.JOB_STATE_FAILED);
    log.markDown(3);

    assertThat(log.getOutput("/out").getGeneration()).isEqualTo(generation);
    assertThat(commitListing(oldGeneration, false)).contains(Remedy.AWAIT_HOSTS);
  }

  @Test
  void anUnreportedHostBlocksEveryVerifiedLookup() {
    log.applyEntry(
        LogEntry.newBuilder().setRecordRestore(RecordRestore.newBuilder().addDeclaredIds(1)));
    log.registerWorker(1);
    log.registerWorker(2);
    log.restoreSnapshot();

    for (OutputQuery query :
        List.of(
            new OutputQuery.ByPath(List.of("/out"), false, false),
            new OutputQuery.ByPath(List.of("/missing"), false, false),
            new OutputQuery.ByParent(List.of("/"), null, 1, false))) {
      assertThatThrownBy(() -> query.selectOutputs(log.state)).hasMessageContaining("host-3");
    }
    assertThat(commitListing(generation, false)).contains(Remedy.AWAIT_HOSTS);
    assertThat(log.deleteOutput("/out", generation)).isEqualTo("REFUSED");
    for (OutputQuery query :
        List.of(
            new OutputQuery.ByPath(List.of("/out"), false, true), new OutputQuery.All(null, 1))) {
      assertThat(query.selectOutputs(log.state)).hasSize(1);
    }
  }

  @Test
  void aReportedHigherGenerationBecomesARecordWithoutCentroids() {
    log.registerWorker(3, OutputLog.createReport("/out", oldGeneration).build());
    assertThat(log.getOutput("/out").hasCentroids()).isTrue();

    log.registerWorker(3, OutputLog.createReport("/out", generation + 1).build());

    assertThat(log.getOutput("/out").getGeneration()).isEqualTo(generation + 1);
    assertThat(log.getOutput("/out").hasCentroids()).isFalse();
    assertThat(commitListing(generation, false)).isPresent();
  }

  @Test
  void aReportedLaterDownloadOfAnotherJobInvalidatesTheRecord() {
    var download = OutputLog.createReport("/out", 0).setSubmitMillis(Long.MAX_VALUE);
    log.registerWorker(3, download.setSourceJobId(jobId).build());
    assertThat(commitListing(generation, false)).isEmpty();

    log.registerWorker(3, download.setSourceJobId("job-other").build());

    assertThat(log.getOutput("/out").hasCentroids()).isFalse();
    assertThat(commitListing(generation, false)).contains(Remedy.NONE);
  }

  private Optional<Remedy> commitListing(long listedGeneration, boolean isCopy) {
    return commitListing(log.startImport(), listedGeneration, isCopy);
  }

  /** Returns nothing if the listing has committed. */
  private Optional<Remedy> commitListing(String importId, long listedGeneration, boolean isCopy) {
    Manifest.Builder listing =
        Manifest.newBuilder()
            .addImportedOutputs(
                ImportedOutput.newBuilder()
                    .addPaths("/out/ranks")
                    .setGeneration(listedGeneration)
                    .setIsCopy(isCopy));
    Optional<Conflict> conflict =
        new CatalogRules(log.state).findConflict(log.getStage(importId), listing.build());
    assertThat(log.commitManifest(importId, CommitKind.COMMIT_KIND_CHECKPOINT, listing))
        .isEqualTo(conflict.isPresent() ? Verdict.CONFLICTING : Verdict.COMMITTED);
    return conflict.map(Conflict::remedy);
  }
}
