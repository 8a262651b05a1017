package io.stagger.coordinator.core.repair;

import io.stagger.api.points.ValueType;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.proto.DatasetRecord;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.StageRecord;
import io.stagger.storage.BlockClient;
import io.stagger.storage.disk.Disk;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.WorkerInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** The free disk space that workers have reported. Workers on one host usually share its disk. */
public final class DiskSpace {
  /** The two checkpoints of a graph that are retained, and the one being written. */
  private static final int GRAPH_ROUND_COUNT = 3;

  /** The header length of point blocks in format versions 1 and 2. */
  private static final long POINT_BLOCK_HEADER_BYTES = 64;

  private record Location(String host, String failureDomain) {}

  private final Map<Location, Long> freeBytesByLocation;
  private final Map<String, Long> freeBytesByHost;

  public DiskSpace(WorkerSessions sessions, List<WorkerInfo> workers) {
    this(sessions, workers, Map.of());
  }

  /** Counts {@code surplusBytesByIncarnation} as free too. */
  public DiskSpace(
      WorkerSessions sessions,
      List<WorkerInfo> workers,
      Map<Long, Long> surplusBytesByIncarnation) {
    freeBytesByLocation =
        groupFreeBytes(
            sessions,
            workers,
            surplusBytesByIncarnation,
            worker -> new Location(worker.getHost(), worker.getFailureDomain()));
    freeBytesByHost =
        groupFreeBytes(sessions, workers, surplusBytesByIncarnation, WorkerInfo::getHost);
  }

  /** The workers of a group share their free space, but each has its own surplus copies. */
  private static <K> Map<K, Long> groupFreeBytes(
      WorkerSessions sessions,
      List<WorkerInfo> workers,
      Map<Long, Long> surplusBytesByIncarnation,
      Function<WorkerInfo, K> classifier) {
    Map<K, Long> freeBytesByGroup = new HashMap<>();
    for (WorkerInfo worker : workers) {
      freeBytesByGroup.merge(
          classifier.apply(worker),
          sessions.getLastHeartbeat(worker.getIncarnation()).getFreeDiskBytes(),
          Math::max);
    }
    for (WorkerInfo worker : workers) {
      freeBytesByGroup.merge(
          classifier.apply(worker),
          surplusBytesByIncarnation.getOrDefault(worker.getIncarnation(), 0L),
          Long::sum);
    }
    freeBytesByGroup.replaceAll((_, byteCount) -> Math.max(0, byteCount));
    return freeBytesByGroup;
  }

  /** Estimates the checkpoints and the result of {@code spec} on {@code dataset}, with replicas. */
  public static long estimateResultBytes(JobSpec spec, Manifest dataset) {
    return estimateResultBytes(spec, dataset, estimatePointIdBytes(dataset, Float.BYTES));
  }

  private static long estimateResultBytes(JobSpec spec, Manifest dataset, long pointIdBytes) {
    if (spec.getAlgorithm().isEmpty()) {
      return 0;
    }
    return BlockClient.DURABLE_COPY_COUNT
        * (estimateLabelBytes(dataset, pointIdBytes)
            + GRAPH_ROUND_COUNT * estimateGraphRoundBytes(dataset));
  }

  /**
   * Returns {@link #estimateResultBytes} without the ids that the job may ignore. A stored dataset
   * may have its ids for other jobs, and only the result of a jar's job shows whether it uses them.
   */
  public static long estimateMinResultBytes(JobSpec spec, Manifest dataset) {
    boolean mayIgnoreIds = spec.containsAttachments("jar") && !spec.hasInput();
    return estimateResultBytes(
        spec, dataset, mayIgnoreIds ? 0 : estimatePointIdBytes(dataset, Float.BYTES));
  }

  /** Returns {@link #estimateResultBytes} with the most ids that the dataset's blocks can hold. */
  public static long estimateMaxResultBytes(JobSpec spec, Manifest dataset) {
    return estimateResultBytes(spec, dataset, estimatePointIdBytes(dataset, Byte.BYTES));
  }

  /**
   * Estimates all that {@code job} stores, with replicas. It is 0 until the job's input is durable.
   * It depends only on replicated state, so an election does not change it.
   */
  public static long estimateJobBytes(JobRecord job) {
    if (job.getResultMayExceedDisk()) {
      return estimateMinResultBytes(job.getSpec(), job.getSource());
    }
    Manifest imported = getImportedInput(job);
    return sumBlockBytes(imported)
        + estimateResultBytes(job.getSpec(), job.getSpec().hasInput() ? imported : job.getSource());
  }

  /** Returns the part of {@link #estimateJobBytes} that {@code job} has committed. */
  public static long sumStoredBytes(JobRecord job) {
    StageRecord last = JobStage.getLastStage(job).getRecord();
    // The checkpoints of a job on points hold its model, which the estimate omits.
    return sumBlockBytes(getImportedInput(job))
        + (job.getSpec().getDatasetKind() == DatasetKind.DATASET_KIND_GRAPH
            ? sumBlockBytes(last.getCheckpoint()) + sumBlockBytes(last.getPreviousCheckpoint())
            : 0);
  }

  /** Returns the length of the blocks of {@code manifest}, with replicas. */
  public static long sumBlockBytes(Manifest manifest) {
    return BlockClient.DURABLE_COPY_COUNT
        * manifest.getEntriesList().stream().mapToLong(entry -> entry.getBlock().getLength()).sum();
  }

  /** Returns the length of the datasets and results that no active job owns, with replicas. */
  public static long sumRetainedBytes(ClusterState state) {
    List<Manifest> activeInputs =
        state.getJobs().listActiveJobs().stream().map(DiskSpace::getImportedInput).toList();
    return BlockClient.DURABLE_COPY_COUNT
        * Stream.concat(
                state.listDatasets().stream().map(DatasetRecord::getManifest),
                state.getJobs().listJobs().stream()
                    .filter(job -> !JobTable.isActive(job))
                    .map(JobRecord::getLastRound))
            .filter(manifest -> !activeInputs.contains(manifest))
            .flatMap(manifest -> manifest.getEntriesList().stream())
            .map(entry -> entry.getBlock())
            .distinct()
            .mapToLong(block -> block.getLength())
            .sum();
  }

  private static Manifest getImportedInput(JobRecord job) {
    return job.getSpec().hasInput() ? job.getStages(0).getResult() : Manifest.getDefaultInstance();
  }

  /** Labels are an int32 array, or an int64 table that repeats the points' ids. */
  private static long estimateLabelBytes(Manifest dataset, long idBytes) {
    long pointCount = getCount(dataset, "pointCount");
    return idBytes == 0 ? pointCount * Integer.BYTES : idBytes + pointCount * Long.BYTES;
  }

  /**
   * Datasets of earlier releases lack {@code encodedIdBytes}. Their ids take the rest of the blocks
   * after headers and values, of which only the blocks record {@code bytesPerValue}.
   */
  private static long estimatePointIdBytes(Manifest dataset, int bytesPerValue) {
    long idBytes = getCount(dataset, "encodedIdBytes");
    long valueCount = getCount(dataset, "pointCount") * getCount(dataset, "dimensionCount");
    if (dataset.getSummary().containsMetrics("encodedIdBytes") || valueCount == 0) {
      return idBytes;
    }
    long payloadBytes =
        dataset.getEntriesList().stream()
            .mapToLong(entry -> entry.getBlock().getLength() - POINT_BLOCK_HEADER_BYTES)
            .sum();
    boolean hasOnlyValues =
        Stream.of(ValueType.values())
            .anyMatch(type -> payloadBytes == valueCount * type.getByteSize());
    return hasOnlyValues ? 0 : Math.max(0, payloadBytes - valueCount * bytesPerValue);
  }

  /** Each vertex has a value, and either a numeric id or a string and its offset. */
  private static long estimateGraphRoundBytes(Manifest dataset) {
    long textBytes = getCount(dataset, "textIdBytes");
    return textBytes
        + getCount(dataset, "vertexCount")
            * (Double.BYTES + (textBytes == 0 ? Long.BYTES : Integer.BYTES));
  }

  private static long getCount(Manifest dataset, String metricName) {
    return (long) dataset.getSummary().getMetricsOrDefault(metricName, 0);
  }

  /** Raises the free space of each host to that in {@code other}, and returns this instance. */
  public DiskSpace mergeMaximum(DiskSpace other) {
    other.freeBytesByLocation.forEach(
        (location, byteCount) -> freeBytesByLocation.merge(location, byteCount, Math::max));
    other.freeBytesByHost.forEach(
        (host, byteCount) -> freeBytesByHost.merge(host, byteCount, Math::max));
    return this;
  }

  /** Returns the bytes, replicas included, that fit with each block in two failure domains. */
  public long computeUsableBytes() {
    Map<String, Long> freeBytesByDomain = new HashMap<>();
    freeBytesByLocation.forEach((location, byteCount) ->
        freeBytesByDomain.merge(location.failureDomain(), byteCount, Long::sum));
    // Every block has a copy outside the largest domain.
    long smallerDomainBytes =
        freeBytesByDomain.values().stream()
            .mapToLong(Long::longValue)
            .sorted()
            .limit(Math.max(0, freeBytesByDomain.size() - 1))
            .sum();
    return Math.min(
        freeBytesByHost.values().stream().mapToLong(Long::longValue).sum(),
        BlockClient.DURABLE_COPY_COUNT * smallerDomainBytes);
  }

  /** A block's file has a trailer, and is padded to whole pages. */
  public static long estimateFileBytes(long blockBytes) {
    return blockBytes + 2L * Disk.ALIGNMENT;
  }

  /** Returns whether enough failure domains can store a block of {@code blockBytes}. */
  public boolean canStoreBlock(long blockBytes) {
    long fileBytes = estimateFileBytes(blockBytes);
    return freeBytesByLocation.entrySet().stream()
            .filter(entry -> entry.getValue() >= fileBytes)
            .map(entry -> entry.getKey().failureDomain())
            .distinct()
            .count()
        >= BlockClient.DURABLE_COPY_COUNT;
  }

  public String describeShortage(long neededBytes) {
    return "the job needs about %s of disk with replicas, but its workers have %s free for copies in two failure domains"
        .formatted(formatBytes(neededBytes), formatBytes(computeUsableBytes()));
  }

  public static String formatBytes(long byteCount) {
    return String.format(Locale.ROOT, "%,d MiB", Math.ceilDiv(byteCount, 1 << 20));
  }
}
