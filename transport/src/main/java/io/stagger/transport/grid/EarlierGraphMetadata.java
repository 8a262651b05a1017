package io.stagger.transport.grid;

import com.google.protobuf.CodedInputStream;
import io.stagger.api.graph.GraphMetadata;
import io.stagger.transport.proto.Manifest;
import java.io.IOException;
import java.util.Arrays;

/** Reads the two formats of metadata whose manifests may lack the vertex count of each unit. */
final class EarlierGraphMetadata {
  private EarlierGraphMetadata() {}

  /** Returns zeros if the metadata is unreadable. A worker then fails the job with the cause. */
  static long[] readVertexCounts(Manifest dataset) {
    long[] counts = new long[dataset.getPartitionCount()];
    CodedInputStream input = dataset.getMetadata().newCodedInput();
    try {
      if (input.readFixed32() == 1) {
        int[] firstVertices =
            GraphMetadata.decode(dataset.getMetadata().asReadOnlyByteBuffer()).firstVertices();
        Arrays.setAll(counts, unit -> firstVertices[unit + 1] - firstVertices[unit]);
        return counts;
      }
      // The flags, the edge count and the unit count come first.
      for (int index = -3; index < counts.length; index++) {
        counts[Math.max(0, index)] = input.readUInt64();
      }
      return counts;
    } catch (IOException | RuntimeException _) {
      return new long[counts.length];
    }
  }
}
