package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.result.ResultPart;
import io.stagger.coordinator.core.ClusterService;
import io.stagger.formats.npy.NpyArray;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.Manifest;
import io.stagger.worker.StageFactory;
import io.stagger.worker.stage.StageContext;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every host gets the whole centroids, from its own memory if it still has the model. */
class CentroidExportScenarioTest extends OutputScenario {
  private static final int HOST_COUNT = 4;

  private Path inputDirectory;
  private KMeansWorkload kMeans;
  private String jobId;
  private int localModelCount;

  @BeforeEach
  void runKMeans(@TempDir Path root, @TempDir Path inputDirectory) throws IOException {
    this.inputDirectory = inputDirectory;
    createCluster(HOST_COUNT, HOST_COUNT, 1L << 32);
    cluster.setStageFactory(context -> StageFactory.createStage(countLocalModels(context)));
    cluster.listNodes().forEach(SimulatedCluster.NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(1));
    disks = new MachineLocalDirectory(root, cluster);
    kMeans = new KMeansWorkload(inputDirectory, simulator.createRandom());
    jobId = runJob(kMeans);
  }

  @Test
  void workersWriteTheCentroidsFromMemory() throws IOException {
    assertExportsCentroids(HOST_COUNT);
  }

  @Test
  void aRestartedWorkerDownloadsTheCentroids() throws IOException {
    cluster.listWorkers().get(2).losePower();
    cluster.listWorkers().get(2).startIfStopped();
    simulator.runFor(Duration.ofSeconds(5));

    assertExportsCentroids(HOST_COUNT - 1);
  }

  @Test
  void theModelOfALaterJobIsNotExported() throws IOException {
    runJob(new KMeansWorkload(inputDirectory, simulator.createRandom()));

    assertExportsCentroids(0);
  }

  private String runJob(KMeansWorkload source) {
    long uploadId = client.call(ClusterService::openUpload);
    BlockRef init =
        client.call(service -> service.uploadBlock(uploadId, source.encodeInitialCentroids()));
    return awaitEnd(submitJob(source.createSpec().putAttachments("init", init))).getId();
  }

  private void assertExportsCentroids(int expectedLocalModelCount) throws IOException {
    exportJob(jobId, "out");

    assertThat(localModelCount).isEqualTo(expectedLocalModelCount);
    for (int host = 0; host < HOST_COUNT; host++) {
      var values = NpyArray.read(getPath(host, "out/centroids.npy")).values();
      kMeans.checkFinalCentroids(
          new SimulatedClient.Round(
              Manifest.getDefaultInstance(),
              List.of(new ResultPart.ArraySlice("centroids", 0, 0, values))));
    }
  }

  private StageContext countLocalModels(StageContext context) {
    return (StageContext)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {StageContext.class},
            (_, method, arguments) -> {
              Object result = method.invoke(context, arguments);
              if (method.getName().equals("takeFinishedModel") && !result.equals(List.of())) {
                localModelCount++;
              }
              return result;
            });
  }
}
