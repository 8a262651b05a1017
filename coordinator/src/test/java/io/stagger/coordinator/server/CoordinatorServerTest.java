package io.stagger.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.client.ClientConfig;
import io.stagger.client.JobInput;
import io.stagger.client.JobRequest;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.InputKind;
import io.stagger.coordinator.FreePorts;
import io.stagger.transport.security.ClientCredentials;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatorServerTest {
  private final CoordinatorAddress address =
      new CoordinatorAddress(
          "coordinator-0",
          "127.0.0.1",
          FreePorts.findPort(),
          FreePorts.findPort(),
          FreePorts.findPort());
  @TempDir Path directory;

  @BeforeEach
  void createCluster() throws IOException {
    String token =
        ClusterCredentials.generate(directory, List.of()).getClientCredentials().getApiToken();
    new ClientConfig(
            Map.of(address.id(), address.toUrl()),
            token,
            Files.readString(directory.resolve(ClientCredentials.CA_CERTIFICATE_FILE)))
        .write(directory);
    CoordinatorServer.format(createConfig());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clusterWithoutWorkersRefusesJobs(boolean usesHttp) throws IOException {
    try (var server = CoordinatorServer.start(createConfig())) {
      ClientConfig config = ClientConfig.read(directory);
      StaggerClient client =
          usesHttp
              ? new StaggerClient(config)
              : StaggerClient.createEmbedded(config, server.getEmbeddedApi());
      client.waitForWorkers(0, Duration.ofSeconds(60));
      JobRequest request =
          JobRequest.forAlgorithm("pagerank", InputKind.GRAPH).setInput(JobInput.of("edges"));
      assertThatThrownBy(() -> client.submitJob(request, _ -> {}))
          .hasFieldOrPropertyWithValue("code", ErrorCode.REFUSED)
          .hasMessageContaining("failure domains");
      assertThat(client.listJobs()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, https://127.0.0.1:1",
    "::1, https://[::1]:1",
    "192.0.2.7, https://192.0.2.7:1",
    "host-a, https://host-a:1"
  })
  void usesTlsOnEveryHost(String host, String expectedUrl) {
    assertThat(new CoordinatorAddress("a", host, 1, 2, 3).toUrl()).hasToString(expectedUrl);
  }

  private CoordinatorConfig createConfig() {
    return new CoordinatorConfig(
        address.id(), List.of(address), directory.resolve("data"), directory, false);
  }
}
