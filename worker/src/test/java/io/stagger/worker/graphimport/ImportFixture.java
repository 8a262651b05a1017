package io.stagger.worker.graphimport;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.graph.GraphBlockCodec;
import io.stagger.api.graph.GraphMetadata;
import io.stagger.api.graph.GraphPartition;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.StageFactory;
import io.stagger.worker.dataset.GraphBlock;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.dataset.Version1Converter;
import io.stagger.worker.node.StageHarness;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Imports a graph on simulated workers, and reads it back from the stored blocks. */
final class ImportFixture {
  private static final int GROUP_SIZE = 32;

  final StageHarness harness;
  final JobSpec.Builder spec = JobSpec.newBuilder().setDatasetKind(DatasetKind.DATASET_KIND_GRAPH);

  ImportFixture(Path input, int workerCount, int threadCount) {
    this(input, new StageHarness(workerCount, workerCount, threadCount, 1));
  }

  ImportFixture(Path input, StageHarness harness) {
    this.harness = harness;
    harness.useGrid(GROUP_SIZE);
    spec.setInput(createInput(input));
  }

  static InputSpec createInput(Path location) {
    return InputSpec.newBuilder().setLocation(location.toString()).build();
  }

  void startImport() {
    harness.startAttempt(
        StageAssignment.newBuilder().setKind(StageKind.STAGE_KIND_IMPORT).setSpec(spec),
        StageFactory::createStage);
  }

  void startJoin(Manifest dataset) {
    harness.startAttempt(
        StageAssignment.newBuilder()
            .setKind(StageKind.STAGE_KIND_JOIN)
            .setSpec(spec)
            .setSource(dataset),
        StageFactory::createStage);
  }

  /** Imports the graph, and returns the manifest of the join of its vertex values. */
  Manifest importAndJoin() {
    startJoin(importGraph());
    return harness.awaitFinalCommit();
  }

  /** Returns the values of the input {@code name} by id, without the vertices that have none. */
  Map<String, Double> readValues(Manifest dataset, Manifest joined, String name) {
    List<ManifestEntry> entries =
        joined.getEntriesList().stream().filter(entry -> entry.getRole().equals(name)).toList();
    Map<String, Double> valuesById = new HashMap<>();
    for (GraphPartition partition : readPartitions(dataset)) {
      double[] values =
          GraphBlockCodec.decodeVertexValues(
              harness.readBlock(entries.get(partition.index()).getBlock()));
      IntStream.range(0, values.length)
          .filter(vertex -> !Double.isNaN(values[vertex]))
          .forEach(vertex -> valuesById.put(partition.ids().formatId(vertex), values[vertex]));
    }
    return valuesById;
  }

  Manifest importGraph() {
    startImport();
    return harness.awaitFinalCommit();
  }

  List<GraphPartition> readPartitions(Manifest manifest) {
    StoredGraphMetadata graph =
        StoredGraphMetadata.decode(manifest.getMetadata().asReadOnlyByteBuffer());
    return IntStream.range(0, manifest.getPartitionCount())
        .mapToObj(unit ->
            GraphBlock.openBlock(
                harness.readBlock(manifest.getEntries(unit).getBlock()),
                graph,
                unit,
                Arena.ofAuto()))
        .map(Version1Converter::toGraphPartition)
        .toList();
  }

  /** Returns the stored edges as sorted input lines, and checks the partitions' invariants. */
  List<String> readEdgeLines(Manifest manifest) {
    GraphMetadata metadata =
        Version1Converter.toGraphMetadata(
            StoredGraphMetadata.decode(manifest.getMetadata().asReadOnlyByteBuffer()));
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
