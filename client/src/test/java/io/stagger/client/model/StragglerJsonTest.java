package io.stagger.client.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class StragglerJsonTest {
  @Test
  void readsAStragglerOfAnEarlierRelease() throws IOException {
    String json =
        """
        {"worker": "w", "slowSeconds": 0, "pausedSeconds": 2, "lostSeconds": 0, "costSeconds": 1}
        """;

    assertThat(Json.parse(json.getBytes(UTF_8), JobStatus.Straggler.class))
        .isEqualTo(new JobStatus.Straggler("w", 0, null, 2, 0, 0, 1));
  }
}
