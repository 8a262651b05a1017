package io.stagger.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import io.stagger.coordinator.proto.JobView;
import io.stagger.transport.proto.JobSummary;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CatalogStatusTest {
  @Test
  void aLargeStatusKeepsTheColumnsOfItsInput() throws IOException {
    String schema = "coordinates = columns clicks,dwell";
    var summary =
        JobSummary.newBuilder().putSchemas("input", schema).putSchemas("other", "x".repeat(9_000));
    JobStatus job = JobDocuments.convertJob(JobView.newBuilder().setSummary(summary).build(), 0);

    JobStatus stored = Json.parse(CatalogStatus.formatStatus(job).getBytes(UTF_8), JobStatus.class);

    assertThat(stored.getStringMap("schemas")).containsOnlyKeys("input").containsValue(schema);
  }
}
