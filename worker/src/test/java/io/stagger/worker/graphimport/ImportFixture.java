package io.stagger.worker.graphimport;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.graph.GraphBlockCodec;
import io.stagger.api.graph.GraphMetadata;
import io.stagger.api.graph.GraphPartition;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.node.StageHarness;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Imports a graph on simulated workers, and reads it back from the stored blocks. */
final class ImportFixture {
  final StageHarness harness;
  final JobSpec.Builder spec = JobSpec.newBuilder().setDatasetKind(DatasetKind.DATASET_KIND_GRAPH);

  ImportFixture(Path input, int workerCount, int threadCount) {
    harness = new StageHarness(workerCount, workerCount, threadCount, 1);
    spec.setInput(createInput(input));
  }

  static InputSpec createInput(Path location) {
    return InputSpec.newBuilder().setLocation(location.toString()).build();
  }

  void startImport() {
    harness.startAttempt(
        StageAssignment.newBuilder().setKind(StageKind.STAGE_KIND_IMPORT).setSpec(spec),
        GraphImportStage::new);
  }

  Manifest importGraph() {
    startImport();
    return harness.awaitFinalCommit();
  }

  List<GraphPartition> readPartitions(Manifest manifest) {
    return manifest.getEntriesList().stream()
        .map(entry -> GraphBlockCodec.decodePartition(harness.readBlock(entry.getBlock())))
        .toList();
  }

  /** Returns the stored edges as sorted input lines, and checks the partitions' invariants. */
  List<String> readEdgeLines(Manifest manifest) {
    GraphMetadata metadata = GraphMetadata.decode(manifest.getMetadata().asReadOnlyByteBuffer());
    List<GraphPartition> partitions = readPartitions(manifest);
    List<String> ids = new ArrayList<>();
    for (GraphPartition partition : partitions) {
      assertThat(partition.firstVertex())
          .isEqualTo(ids.size())
          .isEqualTo(metadata.firstVertices()[partition.index()]);
      assertThat(partition.getVertexCount()).isPositive();
      assertThat(partition.remoteTargets()).isSorted().doesNotHaveDuplicates();
      for (int vertex = 0; vertex < partition.getVertexCount(); vertex++) {
        ids.add(partition.ids().formatId(vertex));
      }
    }
    assertThat(ids).hasSize(metadata.getVertexCount()).doesNotHaveDuplicates();
    List<String> lines = new ArrayList<>();
    partitions.forEach(partition -> addEdgeLines(partition, ids, lines));
    assertThat(metadata.edgeCount()).isEqualTo(lines.size());
    return lines.stream().sorted().toList();
  }

  private static void addEdgeLines(GraphPartition partition, List<String> ids, List<String> lines) {
    int[] outDegrees = new int[partition.getVertexCount()];
    for (int row = 0; row < partition.rowOffsets().length - 1; row++) {
      int target =
          row < outDegrees.length
              ? partition.firstVertex() + row
              : partition.remoteTargets()[row - outDegrees.length];
      for (int edge = partition.rowOffsets()[row]; edge < partition.rowOffsets()[row + 1]; edge++) {
        int source = partition.sources()[edge];
        outDegrees[source]++;
        String weight = partition.weights() == null ? "" : " " + partition.weights()[edge];
        lines.add(partition.ids().formatId(source) + " " + ids.get(target) + weight);
      }
    }
    assertThat(partition.outDegrees()).isEqualTo(outDegrees);
  }
}
