package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.algorithms.kmeans.search.CacheBudget;
import io.stagger.api.JobParameters;
import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.PartitionMapper;
import io.stagger.api.exact.RowTable;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultPart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Runs a job as two workers with different kernels. At random, a partition speculates, moves to the
 * other worker with its labels, or loses its cache.
 */
final class RandomizedRunner {
  private final Random random;
  private final List<PointPartition> partitions;
  private final List<KMeansJob> jobs;
  private final List<PartitionMapper<KMeansModel>> mappers;
  private final Map<Integer, PartitionMapper<KMeansModel>> previousMappers = new HashMap<>();
  private final int[] owners;
  private List<KMeansModel> models;
  private RowTable total = new RowTable();

  RandomizedRunner(KMeansFixture fixture, JobParameters parameters, Random random) {
    this.random = random;
    int pointCount = fixture.points().length;
    partitions = fixture.splitPoints(1 + random.nextInt(pointCount / 5, pointCount));
    KMeansSettings settings = KMeansSettings.parse(parameters, fixture.getDataset());
    int dimensionCount = fixture.points()[0].length;
    jobs =
        List.of(
            new KMeansJob(
                settings,
                fixture.getDataset(),
                Multiplier.createFastest(dimensionCount),
                _ -> createBudget()),
            new KMeansJob(
                settings,
                fixture.getDataset(),
                Multiplier.createPortable(dimensionCount),
                _ -> createBudget()));
    mappers = new ArrayList<>(partitions.stream().map(jobs.getFirst()::createMapper).toList());
    owners = new int[partitions.size()];
    models = jobs.stream().map(KMeansJob::createInitialModel).toList();
  }

  /** Admits everything, or panels without remainders, or only some of the caches. */
  private CacheBudget createBudget() {
    long freeBytes = random.nextInt(3) == 0 ? random.nextInt(100_000) : 1L << 30;
    long pointBytes = random.nextInt(3) == 0 ? 1L << 40 : 0;
    return new CacheBudget(freeBytes + pointBytes, pointBytes);
  }

  List<ResultPart> runToCompletion() {
    while (getPhase(models.getFirst()) != Phase.FINISHED) {
      runRound();
    }
    List<ResultPart> parts = new ArrayList<>(jobs.getLast().listResultParts(models.getLast()));
    mappers.forEach(mapper -> parts.addAll(mapper.listResultParts()));
    return parts;
  }

  private void runRound() {
    Phase phase = getPhase(models.getFirst());
    for (int partition = 0; partition < owners.length; partition++) {
      if (random.nextInt(4) == 0) {
        moveCache(partition);
      }
      KMeansJob job = jobs.get(owners[partition]);
      KMeansModel model = models.get(owners[partition]);
      mappers.get(partition).map(model);
      mappers.get(partition).combine(total);
      if (phase != Phase.LAST_ROUND && partition % 2 == 0) {
        mappers.get(partition).prepareNextMap(model);
      }
      if (random.nextInt(12) == 0) {
        mappers.set(partition, job.createMapper(partitions.get(partition)));
        mappers.get(partition).map(model);
        mappers.get(partition).combine(new RowTable());
      }
      if (phase == Phase.ITERATION && random.nextInt(3) == 0) {
        mappers.get(partition).map(job.reduceGlobal(model, total));
      }
    }
    KMeansModel next = jobs.getFirst().reduceGlobal(models.getFirst(), total);
    models = List.of(next, jobs.getLast().decodeModel(jobs.getFirst().encodeModel(next)));
    if (phase == Phase.INITIALIZATION) {
      total = new RowTable();
    }
  }

  private void moveCache(int partition) {
    owners[partition] ^= 1;
    PartitionMapper<KMeansModel> sender = mappers.get(partition);
    PartitionMapper<KMeansModel> receiver = previousMappers.put(partition, sender);
    if (receiver == null || random.nextBoolean()) {
      receiver = jobs.get(owners[partition]).createMapper(partitions.get(partition));
    }
    receiver.restoreCache(sender.encodeMinimalCache());
    mappers.set(partition, receiver);
  }

  private Phase getPhase(KMeansModel model) {
    return jobs.getFirst().getStatus(model).phase();
  }
}
