package io.stagger.worker.pointimport;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.StaggerException;
import io.stagger.api.graph.VertexIds;
import io.stagger.api.points.ExponentRange;
import io.stagger.api.points.PointDataset;
import io.stagger.api.points.PointPartition;
import io.stagger.formats.IdSigns;
import io.stagger.storage.BlockContent;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.worker.pointimport.proto.PointMetadata;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * The manifest of a point dataset. Entry p holds partition p, and partitions are in row order. The
 * job cache holds a partition as the {@link BlockContent} of its block.
 */
public final class PointLayout {
  private static final int VERSION = 1;

  /** Labels and bounds do not shrink with the dimension count. */
  public static final int MIN_STATE_BYTES_PER_POINT = 36;

  private final Manifest manifest;
  private final PointDataset dataset;
  private final boolean hasUnsignedIds;

  /** The first row of each partition, followed by the point count. */
  private final long[] firstRows;

  private PointLayout(Manifest manifest, PointMetadata metadata) {
    if (metadata.getVersion() != VERSION) {
      throw StaggerException.invalidInput(
          "the point dataset has format version %d, but this release reads version %d"
              .formatted(metadata.getVersion(), VERSION));
    }
    this.manifest = manifest;
    hasUnsignedIds = metadata.getHasUnsignedIds();
    firstRows = new long[metadata.getRowCountsCount() + 1];
    for (int partition = 0; partition < metadata.getRowCountsCount(); partition++) {
      firstRows[partition + 1] = firstRows[partition] + metadata.getRowCounts(partition);
    }
    dataset =
        new PointDataset(
            firstRows[firstRows.length - 1],
            metadata.getDimensionCount(),
            new ExponentRange(metadata.getMinExponent(), metadata.getMaxExponent()),
            metadata.getIsFloat16());
  }

  public static PointLayout of(Manifest manifest) {
    try {
      return new PointLayout(manifest, PointMetadata.parseFrom(manifest.getMetadata()));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("the manifest has no point dataset metadata", e);
    }
  }

  /** Returns the manifest, without a sequence, of partitions with {@code rowCounts} rows. */
  public static Manifest createManifest(
      PointDataset dataset, IdSigns idSigns, List<Integer> rowCounts, List<BlockRef> blocks) {
    PointMetadata metadata =
        PointMetadata.newBuilder()
            .setVersion(VERSION)
            .setDimensionCount(dataset.dimensionCount())
            .setMinExponent(dataset.exponentRange().minExponent())
            .setMaxExponent(dataset.exponentRange().maxExponent())
            .setIsFloat16(dataset.isFloat16())
            .addAllRowCounts(rowCounts)
            .setHasUnsignedIds(idSigns == IdSigns.UNSIGNED)
            .build();
    Manifest.Builder manifest = Manifest.newBuilder();
    for (int index = 0; index < blocks.size(); index++) {
      manifest.addEntries(
          ManifestEntry.newBuilder()
              .setBlock(blocks.get(index))
              .addPartitions(index)
              .setRole("points"));
    }
    return manifest
        .setMetadata(metadata.toByteString())
        .setPartitionCount(blocks.size())
        .setSummary(
            JobSummary.newBuilder()
                .putMetrics("inputRowCount", (double) dataset.pointCount())
                .putMetrics("pointCount", (double) dataset.pointCount())
                .putMetrics("dimensionCount", dataset.dimensionCount()))
        .setEstimate(
            estimateResources(
                blocks.stream().mapToLong(BlockRef::getLength).sum(), dataset.pointCount()))
        .build();
  }

  /**
   * Points can stream from their blocks, so only the state of each must fit in memory. At full
   * speed an algorithm may use as much memory again as the points. {@code pointCount} is 0 until it
   * is known.
   */
  static ResourceEstimate estimateResources(long pointBytes, long pointCount) {
    return ResourceEstimate.newBuilder()
        .setMemoryBytes(pointCount * MIN_STATE_BYTES_PER_POINT)
        .setPreferredMemoryBytes(
            pointBytes + Math.max(pointBytes, pointCount * MIN_STATE_BYTES_PER_POINT))
        .setDiskBytes(pointBytes * 2)
        .build();
  }

  /** Returns the most bytes of points that leave room for an algorithm's state. */
  static long computeMaxPointBytes(long memoryBytes) {
    return memoryBytes / 2;
  }

  public PointDataset getDataset() {
    return dataset;
  }

  public int getPartitionCount() {
    return firstRows.length - 1;
  }

  public long getFirstRow(int partition) {
    return firstRows[partition];
  }

  public int getRowCount(int partition) {
    return (int) (firstRows[partition + 1] - firstRows[partition]);
  }

  public BlockRef getBlock(int partition) {
    return manifest.getEntries(partition).getBlock();
  }

  /** Returns a view of {@code content}, without copying or verifying its values. */
  public PointPartition decodePartition(int partition, BlockContent content) {
    PointBlock block =
        content.decodeVerified(
            PointBlock.getHeader(content.getSegment()),
            _ -> PointBlock.parse(content.getSegment()));
    return new PointPartition(
        getFirstRow(partition),
        getRowCount(partition),
        dataset.dimensionCount(),
        block.getValueType(),
        block.getValues(),
        block.hasIds()
            ? () -> content.decodeVerified(block.getEncodedIds(), _ -> decodeIds(block))
            : null);
  }

  /** A block's writer cannot know whether another block has an id of 2^63 or more. */
  private VertexIds decodeIds(PointBlock block) {
    return block.decodeIds().withSignedness(hasUnsignedIds);
  }
}
