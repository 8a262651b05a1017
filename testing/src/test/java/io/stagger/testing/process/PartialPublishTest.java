package io.stagger.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.testing.promises.Workload;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PartialPublishTest extends ClusterFixture {
  PartialPublishTest() {
    super(PartialPublish.WORKER_COUNT);
  }

  @Test
  void pageRankRecoversWhenWorkerDiesAfterFeedingFiveWorkers() throws Exception {
    killWorkerAfterPartialPublish(Workload.PAGERANK_WEB);
  }

  @Test
  void kMeansRecoversWhenWorkerDiesAfterFeedingFiveWorkers() throws Exception {
    killWorkerAfterPartialPublish(Workload.KMEANS_INIT);
  }

  private void killWorkerAfterPartialPublish(Workload workload) throws Exception {
    Future<WorkerDebugger.Call> kill =
        debugger.stopAtCall(new PartialPublish(cluster), "send", "deliver", "compute");
    Future<String> job = startTask(() -> runJob(createPlan(workload)));
    kill.get(1, TimeUnit.MINUTES).resumeThread();
    job.get();

    assertThat(cluster.getWorkers())
        .filteredOn(worker -> worker.findProcess().isEmpty())
        .hasSize(1);
    assertPromisesHold();
  }
}
