package io.stagger.worker.graphimport.layout;

import io.stagger.api.JobParameters;
import io.stagger.api.graph.GraphMetadata;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.transport.proto.JobSpec;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.stage.TuningSwitches;

/**
 * What is known of a dataset before its edges are read.
 *
 * @param partitionCount the number of partitions to aim for, or 0 to choose it from the graph
 * @param remoteTargetWork the cost of a distinct remote target in a round, in local edges
 */
public record GraphOptions(
    boolean textIds,
    boolean weighted,
    boolean undirected,
    int partitionCount,
    int remoteTargetWork) {
  private static final int DEFAULT_REMOTE_TARGET_WORK = 8;

  // The limits keep the product of the total work and the partition count within a long.
  private static final int MAX_REMOTE_TARGET_WORK = 100;
  private static final int MAX_PARTITION_COUNT = 1 << 20;

  public static GraphOptions parse(JobSpec spec, IdType idType, int workerCount) {
    JobParameters tuning = TuningSwitches.parse(spec);
    int partitionsPerWorker =
        TuningSwitches.parseCount(
            tuning, InputListing.PARTITIONS_PER_WORKER, 0, 0, MAX_PARTITION_COUNT / workerCount);
    return new GraphOptions(
        idType == IdType.STRING,
        ReadOptions.parse(spec.getInput().getOptionsMap()).weighted(),
        ReadOptions.parse(spec.getInput().getOptionsMap()).undirected(),
        partitionsPerWorker * workerCount,
        TuningSwitches.parseCount(
            tuning, "remote-target-work", DEFAULT_REMOTE_TARGET_WORK, 0, MAX_REMOTE_TARGET_WORK));
  }

  GraphMetadata createMetadata(int[] firstVertices, long edgeCount) {
    return new GraphMetadata(firstVertices, edgeCount, textIds, weighted, undirected);
  }
}
