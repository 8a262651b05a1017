package io.stagger.client;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LatestRoundTest {
  @TempDir Path directory;

  @Test
  void aRoundWithoutResultPartsIsNotFound() {
    assertThatThrownBy(() -> exportLatestRound(List.of()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND)
        .hasMessageContaining("has not committed a round with a result");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void aRoundWithAResultPartIsExported() {
    exportLatestRound(
        List.of(new ResultPart.ArraySlice("sums", 0, 0, ResultValues.of(new long[] {7}))));

    assertThat(directory.resolve("out/sums.npy")).exists();
  }

  private void exportLatestRound(List<ResultPart> parts) {
    String job = FakeLeader.formatJob("RUNNING");
    String result = "{\"leaseId\": \"1\", \"blockIndexes\": [0], \"job\": %s}".formatted(job);
    FakeLeader.createClient(path ->
            switch (path) {
              case "/v1/jobs/job-1/results" -> result.getBytes(UTF_8);
              case "/v1/leases/1/blocks/0" -> ResultCodec.encode(parts).toArray(JAVA_BYTE);
              case "/v1/outputs" -> "[]".getBytes(UTF_8);
              default -> job.getBytes(UTF_8);
            })
        .exportLatestRound("job-1", JobOutput.of(directory.resolve("out").toString()));
  }
}
