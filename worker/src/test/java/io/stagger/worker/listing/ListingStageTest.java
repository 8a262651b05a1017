package io.stagger.worker.listing;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.formats.location.ChecksumDirectories;
import io.stagger.formats.location.FileAccess;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.node.StageHarness;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListingStageTest {
  @TempDir Path directory;

  @Test
  void changesTheDigestOnlyWhenAShardChanges() throws IOException {
    Path shard = Files.writeString(directory.resolve("part-0"), "1 2\n");
    double original = computeDigest();
    assertThat(computeDigest()).isEqualTo(original);

    Files.setLastModifiedTime(shard, FileTime.fromMillis(1000));
    double rewritten = computeDigest();
    Files.writeString(directory.resolve("part-1"), "2 3\n");

    assertThat(List.of(original, rewritten, computeDigest())).doesNotHaveDuplicates();
  }

  @Test
  void identifiesAFileInAChecksumDirectoryByAllBytes(@TempDir Path output) throws IOException {
    byte[] content = "1 2\n".repeat(1 << 18).getBytes(StandardCharsets.UTF_8);
    Path part = Files.write(output.resolve("part-0"), content);
    Files.createSymbolicLink(directory.resolve("link"), part);
    String original = computeVersion(output.toString());
    Files.setLastModifiedTime(part, FileTime.fromMillis(1000));
    assertThat(computeVersion(output.toString())).isEqualTo(original);
    String sampled = computeVersion();

    content[300_000] = '3';
    Files.setLastModifiedTime(Files.write(part, content), FileTime.fromMillis(1000));

    assertThat(computeVersion(output + "-other")).isEqualTo(sampled);
    assertThat(computeVersion(output.toString())).isNotEqualTo(original);
  }

  @Test
  void omitsTheRewrittenJobFileOfAHostWithoutAPart() throws IOException {
    Files.writeString(directory.resolve("job.json"), "first");
    Files.createDirectory(directory.resolve("ranks"));
    var checksumDirectories = new ChecksumDirectories(List.of(directory.toString()));
    var files = new ArrayList<>(FileAccess.createUnrestricted().listFiles(directory.toString()));
    assertThat(files).hasSize(1);

    checksumDirectories.removeJobFiles(directory.toString(), files);

    assertThat(files).isEmpty();
  }

  private double computeDigest() {
    return runListing().getMetricsOrThrow("inputDigest");
  }

  private String computeVersion(String... checksumDirectories) {
    return runListing(checksumDirectories).getInputVersionsOrThrow("input");
  }

  private JobSummary runListing(String... checksumDirectories) {
    var harness = new StageHarness(1, 6);
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setListingOnly(true)
            .setInput(
                InputSpec.newBuilder()
                    .setLocation(directory.toString())
                    .putAllOptions(
                        ChecksumDirectories.formatOptions(List.of(checksumDirectories))));
    harness.startAttempt(
        StageAssignment.newBuilder().setKind(StageKind.STAGE_KIND_IMPORT).setSpec(spec),
        ListingStage::new);
    return harness.awaitFinalCommit().getSummary().toBuilder()
        .mergeFrom(harness.listCommits().getFirst().manifest().getSummary())
        .build();
  }
}
