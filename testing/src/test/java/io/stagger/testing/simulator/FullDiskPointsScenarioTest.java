package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.result.ResultValues;
import io.stagger.coordinator.proto.JobState;
import io.stagger.formats.npy.NpyArray;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.WorkerInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskPointsScenarioTest extends ShortageScenario {
  private static final int POINT_COUNT = 40_000;
  private static final int DIMENSION_COUNT = 128;

  /** The first attempt has the members of the import, each of which gets 6.5 MiB of points. */
  @Test
  void iterationLeavesAWorkerWhosePointsFitNeitherOnDiskNorInMemory(@TempDir Path directory)
      throws IOException {
    float[] values = new float[POINT_COUNT * DIMENSION_COUNT];
    Random random = new Random(1);
    for (int index = 0; index < values.length; index++) {
      values[index] = random.nextFloat();
    }
    Path file = directory.resolve("wide.npy");
    new NpyArray(new long[] {POINT_COUNT, DIMENSION_COUNT}, ResultValues.of(values)).write(file);
    startCluster(3, 6 << 20);
    setFreeBytes(cluster.listWorkers().getLast(), 0);
    setSlowdown(20);

    String jobId =
        submitJob(
            kMeans
                .createSpec()
                .putParameters("k", "4")
                .putParameters("max-rounds", "30")
                .setInput(InputSpec.newBuilder().setLocation(file.toString())));

    runUntil(() -> getJob(jobId).getSummary().getRounds() >= 25);
    assertThat(getLastStage(jobId).listLiveWorkers())
        .extracting(WorkerInfo::getNodeId)
        .containsExactly("worker-0", "worker-1");
    assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }
}
