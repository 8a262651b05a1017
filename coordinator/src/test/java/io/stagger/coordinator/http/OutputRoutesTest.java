package io.stagger.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import io.stagger.client.model.OutputRecord;
import io.stagger.coordinator.core.OutputQuery;
import io.stagger.coordinator.metadata.OutputCatalog.Match;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.raft.RaftStatus;
import io.stagger.formats.npy.NpyArray;
import io.stagger.transport.proto.PublishedOutput;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutputRoutesTest {
  private final FakeClusterService service = new FakeClusterService();
  private final Router router =
      new Router(
          service,
          new LocalCoordinator("a", Map.of(), () -> new RaftStatus(true, true, "a", 1, 1)));

  @Test
  void decodesEachNameOfAQuery() {
    sendRequest("GET", "/v1/outputs?path=%2Fa%26b%3Dc+d%2B&path=/real&enclosing=true");
    sendRequest("GET", "/v1/outputs?parent=/nights&before=2027&limit=5&unverified=true");
    sendRequest("DELETE", "/v1/outputs?path=/a%25&generation=7");

    assertThat(service.outputQueries)
        .containsExactly(
            new OutputQuery.ByPath(List.of("/a&b=c d+", "/real"), true, false),
            new OutputQuery.ByParent(List.of("/nights"), "2027", 5, true));
    assertThat(service.commands).containsExactly("delete output /a% 7");
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /v1/outputs?path=out, absolute path",
    "GET, /v1/outputs?paths=/out, paths",
    "GET, /v1/outputs?path=/out&parent=/, parent",
    "GET, /v1/outputs?limit=0, limit",
    "GET, /v1/outputs/centroids?path=/out&generation=1&array=ranks, array",
    "DELETE, /v1/outputs?path=/out, generation",
    "DELETE, /v1/outputs?generation=1, one path"
  })
  void rejectsAnInvalidQuery(String method, String target, String expectedMessage) {
    assertThatThrownBy(() -> sendRequest(method, target)).hasMessageContaining(expectedMessage);
  }

  @Test
  void returnsTheCentroidsAsAnNpyFile(@TempDir Path directory) throws IOException {
    float[] centroids = {1, 2, 3, 4, 5, 6};
    service.blocks.add(
        ResultCodec.encode(
            List.of(new ResultPart.ArraySlice("centroids", 0, 3, ResultValues.of(centroids)))));
    String target = "/v1/outputs/centroids?path=/out&generation=1";

    NpyArray array =
        NpyArray.read(Files.write(directory.resolve("array.npy"), sendRequest("GET", target)));

    assertThat(array.shape()).containsExactly(2, 3);
    assertThat(array.values().toFloatArray()).isEqualTo(centroids);
    assertThatThrownBy(() -> sendRequest("GET", target + "&array=initial-centroids"))
        .hasMessageContaining("no whole array 'initial-centroids'");
  }

  @Test
  void aRecordHasTheIdentityOfAJobWithALargeStatus() throws IOException {
    JobView.Builder job = JobView.newBuilder().setId("job-a").setState(JobState.JOB_STATE_COMPLETE);
    job.getSpecBuilder().setIdempotencyKey("key").putFingerprints("arguments", "digest");
    job.getSummaryBuilder().putSchemas("input", "a".repeat(100_000)).putMetrics("inertia", 2.5);
    service.jobs.add(job.build());
    router.handleRequest(
        "POST",
        URI.create("/v1/jobs/job-a/exports"),
        "{\"location\": \"/out\", \"options\": {\"on-workers\": \"true\"}}".getBytes(UTF_8));
    String jobJson = service.submissions.getFirst().getSourceJobJson();
    service.outputs.add(
        new Match("/out", PublishedOutput.newBuilder().setJobJson(jobJson).build()));

    JobStatus status = listOutputs()[0].job();

    assertThat(jobJson).hasSizeLessThan(1_000);
    assertThat(status.idempotencyKey()).isEqualTo("key");
    assertThat(status.getStringMap("fingerprints")).containsEntry("arguments", "digest");
    assertThat(status.findMetric("inertia")).hasValue(2.5);
  }

  @Test
  void aRecordOfAnEarlierReleaseHasOnlyItsGeneration() throws IOException {
    service.outputs.add(new Match("/out", PublishedOutput.newBuilder().setGeneration(7).build()));

    assertThat(listOutputs())
        .containsExactly(
            new OutputRecord(
                "/out",
                7,
                OutputRecord.State.CURRENT,
                null,
                null,
                false,
                false,
                null,
                List.of(),
                0,
                true));
  }

  private OutputRecord[] listOutputs() throws IOException {
    return Json.parse(sendRequest("GET", "/v1/outputs"), OutputRecord[].class);
  }

  private byte[] sendRequest(String method, String target) {
    return router.handleRequest(method, URI.create(target), new byte[0]);
  }
}
