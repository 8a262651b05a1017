package io.stagger.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.coordinator.metadata.CommitRule.Verdict;
import io.stagger.coordinator.metadata.OutputCatalog.Match;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.Snapshot;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.ReplacedGeneration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutputCatalogTest {
  private final OutputLog log = new OutputLog(ClusterState.METADATA_VERSION);
  private final String jobId = log.computeResult();

  @Test
  void keepsTheOldestOf1001Outputs() {
    long generation = log.exportResult(jobId, "/outputs/first");
    for (int index = 0; index < 1_000; index++) {
      log.exportResult(jobId, "/outputs/" + index);
    }
    log.restoreSnapshot();

    assertThat(log.getOutput("/outputs/first").getGeneration()).isEqualTo(generation);
  }

  @Test
  void findsTheHighestGenerationAmongTheNamesOfADirectory() {
    long first = log.exportResult(jobId, "/data//out/.", "/disk-a/out");
    long second = log.exportResult(jobId, "/data/out/", "/disk-b/out");

    assertThat(log.getOutput("/disk-a/out").getGeneration()).isEqualTo(first);
    assertThat(log.getOutput("/data/out").getGeneration()).isEqualTo(second);
    assertThat(log.getOutput("/disk-a/out", "/data/out").getGeneration()).isEqualTo(second);
    assertThat(log.getCatalog().listOutputs(null, 10))
        .extracting(Match::path)
        .containsExactly("/disk-a/out", "/data/out");
  }

  @Test
  void findsAnOutputFromItsParts() {
    log.exportResult(jobId, "/out");
    OutputCatalog catalog = log.getCatalog();

    assertThat(catalog.findEnclosingOutput(List.of("/out/centroids/*.npy")).map(Match::path))
        .contains("/out");
    assertThat(catalog.findEnclosingOutput(List.of("/out/a/b/c", "/outer/a"))).isEmpty();
    assertThat(catalog.findOutput(List.of("/out/centroids"))).isEmpty();
  }

  @Test
  void listsOnlyDirectChildrenInDescendingOrder() {
    for (String path : List.of("/n/1", "/n/2", "/n/2-b/x", "/n/4", "/n-other/3", "/n0/3", "/n")) {
      log.exportResult(jobId, path);
    }
    log.exportResult(jobId, "/link/3", "/real/3");
    OutputCatalog catalog = log.getCatalog();

    assertThat(catalog.listChildren(List.of("/n/"), null, 10))
        .extracting(Match::path)
        .containsExactly("/n/4", "/n/2", "/n/1");
    assertThat(catalog.listChildren(List.of("/n", "/real"), "4", 2))
        .extracting(Match::path)
        .containsExactly("/real/3", "/n/2");
    assertThat(catalog.listChildren(List.of("/"), null, 10))
        .extracting(Match::path)
        .containsExactly("/n");
  }

  @Test
  void pinsOnlyTheModelBlockUntilTheOutputIsReplacedOrDeleted() {
    BlockId firstBlock = log.getModelBlock(jobId);
    log.exportResult(jobId, "/out");
    log.deleteJob(jobId);
    log.restoreSnapshot();
    assertThat(log.state.getBlocks().listBlocks()).containsExactly(firstBlock);
    assertThat(log.state.getBlocks().listHolders(firstBlock)).hasSize(2);

    String secondJobId = log.computeResult();
    BlockId secondBlock = log.getModelBlock(secondJobId);
    long generation = log.exportResult(secondJobId, "/out");
    log.deleteJob(secondJobId);
    assertThat(log.state.selectGarbage(List.of(firstBlock, secondBlock)))
        .containsExactly(firstBlock);

    log.deleteOutput("/out", generation);
    assertThat(log.state.getBlocks().listBlocks()).isEmpty();
  }

  @Test
  void aDeletionNeedsTheCurrentGenerationAndNoRunningExport() {
    long generation = log.exportResult(jobId, "/out");
    assertThat(log.deleteOutput("/other", generation)).isEqualTo("NOT_FOUND");
    assertThat(log.deleteOutput("/out", generation - 1)).isEqualTo("CONFLICT");
    String exportId = log.startExport(jobId, "/out");
    log.commitAttempt(exportId, "/out");
    assertThat(log.deleteOutput("/out", generation)).isEqualTo("CONFLICT");
    log.endJob(exportId, JobState.JOB_STATE_FAILED);

    long version = log.state.getVersion();
    assertThat(log.deleteOutput("/out", generation)).isEmpty();
    assertThat(log.deleteOutput("/out", generation)).isEmpty();

    assertThat(log.getCatalog().listForHost("host-1", version))
        .singleElement()
        .matches(PublishedOutput::getIsDeleted);
  }

  @Test
  void anExportAfterADeletionKeepsTheDeletedGenerationStale() {
    long deleted = log.exportResult(jobId, "/out");
    log.deleteOutput("/out", deleted);

    log.exportResult(jobId, "/out");

    PublishedOutput output = log.getOutput("/out");
    assertThat(output.getIsDeleted()).isFalse();
    assertThat(output.getReplacedGenerationsList())
        .filteredOn(ReplacedGeneration::getIsDeleted)
        .extracting(ReplacedGeneration::getGeneration)
        .containsExactly(deleted);
  }

  @Test
  void refusesASharedExportToARecordedPathUntilItsDeletion() {
    long generation = log.exportResult(jobId, "/out");
    ExportSpec shared =
        ExportSpec.newBuilder()
            .setLocation("/out/")
            .putOptions(ExportOptions.PUBLISH_SHARED, "true")
            .build();
    assertThatThrownBy(() -> new CatalogRules(log.state).checkSharedExport(shared))
        .hasMessageContaining("stagger output delete");

    log.deleteOutput("/out", generation);
    new CatalogRules(log.state).checkSharedExport(shared);
  }

  @Test
  void theFinalCommitSendsTheRecordToTheWorkersAgain() {
    String exportId = log.startExport(jobId, "/out");
    log.commitRecord(exportId, "/out");
    PublishedOutput publishing = log.getOutput("/out");
    assertThat(OutputCatalog.isPublishing(publishing)).isTrue();

    log.finishExport(exportId, "/out");

    assertThat(log.getCatalog().listForHost("host-1", publishing.getVersion()))
        .singleElement()
        .matches(output -> !OutputCatalog.isPublishing(output) && !output.hasCentroids());
  }

  @Test
  void noMessageToAWorkerGrowsWithTheCatalog() {
    addRecords(5_000);
    log.markDown(3);

    String exportId = log.startExport(jobId, "/outputs/7");
    assertThat(log.getStage(exportId).getAssignment().getSerializedSize()).isLessThan(1_000);
    assertThat(log.getStage(log.startImport()).getAssignment().getSerializedSize())
        .isLessThan(1_000);
    List<PublishedOutput> received = new ArrayList<>();
    while (received.size() < 5_000) {
      long version = received.isEmpty() ? 0 : received.getLast().getVersion();
      List<PublishedOutput> page = log.getCatalog().listForHost("host-1", version);
      assertThat(page).hasSizeBetween(1, 102);
      received.addAll(page.reversed());
    }
    assertThat(received).extracting(PublishedOutput::getPathHash).doesNotHaveDuplicates();
  }

  @Test
  void aFullCatalogRefusesANewPathUntilEveryHostCanLearnOfADeletion() {
    addRecords(CatalogRules.MAX_RECORD_COUNT - 1);
    long generation = log.exportResult(jobId, "/last");
    assertRefusesNewPath();
    log.exportResult(jobId, "/outputs/7");

    log.deleteOutput("/last", generation);
    log.markDown(3);
    assertRefusesNewPath();
    log.registerWorker(3);
    log.exportResult(jobId, "/new");

    assertThat(log.getCatalog().getOutputs().size()).isEqualTo(CatalogRules.MAX_RECORD_COUNT);
    assertThat(log.getCatalog().findOutput(List.of("/last"))).isEmpty();
  }

  private void assertRefusesNewPath() {
    String exportId = log.startExport(jobId, "/new");
    assertThat(log.commitAttempt(exportId, "/new")).isEqualTo(Verdict.CONFLICTING);
    log.endJob(exportId, JobState.JOB_STATE_FAILED);
  }

  /** Three consecutive records have the same version. */
  private void addRecords(int count) {
    Snapshot.Builder snapshot = log.state.toSnapshot().toBuilder().setStateVersion(count);
    for (int index = 0; index < count; index++) {
      snapshot.addPublishedOutputs(
          OutputLog.createReport("/outputs/" + index, 1).setVersion(1 + index / 3));
    }
    log.state = ClusterState.fromSnapshot(snapshot.build());
  }
}
