package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.transport.proto.InputSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each part of an output on the workers is on one machine, which may leave the cluster. */
class PartHolderScenarioTest extends OutputScenario {
  private static final String OUTPUT = "out";
  private static final int HOST_COUNT = 4;
  private static final int RETAINED_RESULT_COUNT = 20;

  @TempDir Path root;

  @Test
  void aMachineWithPartsIsSafeToStopOnlyAfterAnotherExport() throws IOException {
    startHosts(HOST_COUNT, HOST_COUNT, root);
    String jobId = runJob();
    exportJob(jobId, OUTPUT);
    int host = findPartHolder();

    drainWorker(host);

    assertThatThrownBy(() -> drainWorker(host)).hasMessageContaining(getLocation(OUTPUT));
    assertThatThrownBy(() -> removeWorkers(host)).hasMessageContaining(getLocation(OUTPUT));
    exportJob(jobId, OUTPUT);
    drainWorker(host);
    removeWorkers(host);
  }

  @Test
  void anOutputStaysReadableIfItsPartsAreCopiedBeforeTheRemoval() throws IOException {
    startHosts(HOST_COUNT, HOST_COUNT, root);
    exportJob(runJob(), OUTPUT);
    int host = findPartHolder();
    drainWorker(host);

    for (String line : Files.readAllLines(getPath(host, OUTPUT + "/_GENERATION_PARTS"))) {
      if (line.contains("\thost-%d\t".formatted(host))) {
        String part = OUTPUT + "/" + line.split("\t", 2)[0];
        byte[] content = Files.readAllBytes(getPath(host, part));
        Files.write(getPath((host + 1) % HOST_COUNT, part), content);
      }
    }
    stopWorkers(host);
    removeWorkers(host);

    InputSpec.Builder input =
        InputSpec.newBuilder()
            .setLocation(getLocation(OUTPUT + "/ranks"))
            .putOptions("ids", "string")
            .putOptions("header", "false");
    assertThat(awaitEnd(submitJob(workload.createSpec().setInput(input))).getFailure().getMessage())
        .isEmpty();
  }

  @Test
  void onlyTheLastWorkerOfAMachineIsKeptForItsParts() throws IOException {
    startHosts(2 * HOST_COUNT, HOST_COUNT, root);
    exportJob(runJob(), OUTPUT);
    int host = findPartHolder();

    drainWorker(host);
    removeWorkers(host);
    drainWorker(host + HOST_COUNT);

    assertThatThrownBy(() -> removeWorkers(host + HOST_COUNT))
        .hasMessageContaining(getLocation(OUTPUT));
    deleteOutput(OUTPUT);
    removeWorkers(host + HOST_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResultOutlivesItsPartsOnEphemeralMachines(boolean isEphemeral) throws IOException {
    startHosts(HOST_COUNT, HOST_COUNT, root);
    cluster.listWorkers().forEach(worker -> worker.setEphemeral(isEphemeral));
    restartOnly(0, 1, 2, 3);
    String jobId = runJob();
    exportJob(jobId, OUTPUT);

    for (int index = 0; index <= RETAINED_RESULT_COUNT; index++) {
      exportJob(runJob(), "later");
    }

    assertThat(hasResult(jobId)).isEqualTo(isEphemeral);
    deleteOutput(OUTPUT);
    runJob();
    assertThat(hasResult(jobId)).isFalse();
  }

  private boolean hasResult(String jobId) {
    return cluster.findLeader().getState().getJobs().getJob(jobId).hasLastRound();
  }

  private String runJob() {
    return awaitEnd(submitJob(workload.createSpec())).getId();
  }

  private int findPartHolder() throws IOException {
    String line = Files.readAllLines(getPath(0, OUTPUT + "/_GENERATION_PARTS")).getFirst();
    return Integer.parseInt(line.replaceFirst(".*\thost-(\\d+)\t.*", "$1"));
  }

  private void drainWorker(int index) {
    client.call(service -> service.drainWorker("worker-" + index));
    simulator.runFor(Duration.ofSeconds(30));
  }
}
