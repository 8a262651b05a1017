package io.stagger.worker.dataset;

import static io.stagger.worker.dataset.GraphBlock.FLOAT64;
import static io.stagger.worker.dataset.GraphBlock.INT16;
import static io.stagger.worker.dataset.GraphBlock.INT32;
import static io.stagger.worker.dataset.RandomUnits.ALLOCATOR;
import static io.stagger.worker.dataset.RandomUnits.drawUnit;
import static io.stagger.worker.dataset.RandomUnits.formatIds;
import static io.stagger.worker.dataset.RandomUnits.listSortedEdges;
import static io.stagger.worker.dataset.RandomUnits.openBlock;
import static io.stagger.worker.dataset.RandomUnits.readUnit;
import static io.stagger.worker.dataset.RandomUnits.storeUnit;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.StaggerException;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.dataset.BlockHeader.Section;
import io.stagger.worker.dataset.RandomUnits.Edge;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class GraphBlockTest {
  private static final long[] FIRST_VERTICES = {0, (1L << 31) - 3, (1L << 32) - 3, 1L << 35, 77};
  private static final int[] VERTEX_COUNTS = {1, 7, 300, 70_000};

  static IntStream listSeeds() {
    return IntStream.range(0, 60);
  }

  /** Every third unit has at most three edges. */
  private static UnitEdges drawSeededUnit(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    return drawUnit(
        random,
        FIRST_VERTICES[seed % FIRST_VERTICES.length],
        VERTEX_COUNTS[seed % VERTEX_COUNTS.length],
        random.nextInt(seed % 3 == 0 ? 4 : 5_000));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEdgesIdsAndOutDegrees(int seed) {
    UnitEdges expected = drawSeededUnit(seed);

    GraphBlock block = storeUnit(expected);

    assertThat(block.getFirstVertex()).isEqualTo(expected.firstVertex());
    assertThat(listSortedEdges(readUnit(block))).isEqualTo(listSortedEdges(expected));
    assertThat(formatIds(block.readIds())).isEqualTo(formatIds(expected.ids()));
    int[] outDegrees = new int[expected.ids().getCount()];
    listSortedEdges(expected).forEach(edge -> outDegrees[edge.source()]++);
    assertThat(IntStream.range(0, block.getVertexCount()).map(block::getOutDegree).toArray())
        .isEqualTo(outDegrees);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void aSweepOfTheMappedSectionsEqualsAPlainSweep(int seed, @TempDir Path directory)
      throws IOException {
    UnitEdges unit = drawSeededUnit(seed);
    double[] values =
        new SplittableRandom(seed)
            .ints(unit.ids().getCount(), 1, 1 << 20)
            .asDoubleStream()
            .toArray();
    Map<Long, Double> expected = new HashMap<>();
    for (Edge edge : listSortedEdges(unit)) {
      expected.merge(edge.target(), values[edge.source()] * edge.weight() + 1, Double::sum);
    }
    Path file = directory.resolve("block");
    Files.write(file, GraphBlockWriter.encodeBlock(unit, ALLOCATOR).toArray(JAVA_BYTE));

    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(file)) {
      GraphBlock block =
          openBlock(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena), unit);

      assertThat(block.getNearSources().isMapped()).isTrue();
      assertThat(sweepBlock(block, values)).isEqualTo(expected);
    }
  }

  private static Map<Long, Double> sweepBlock(GraphBlock block, double[] values) {
    Map<Long, Double> sums = new HashMap<>();
    MemorySegment offsets = block.getNearOffsets();
    MemorySegment nearSources = block.getNearSources();
    for (int vertex = 0; vertex < values.length; vertex++) {
      int end = offsets.getAtIndex(INT32, vertex + 1L);
      for (int edge = offsets.getAtIndex(INT32, vertex); edge < end; edge++) {
        double term = values[vertex + nearSources.getAtIndex(INT16, edge)] * getWeight(block, edge);
        sums.merge(block.getFirstVertex() + vertex, term + 1, Double::sum);
      }
    }
    long[] targets = block.readFarTargets();
    for (int edge = 0, row = 0; edge < block.getFarEdgeCount(); edge++) {
      int entry = block.getFarSources().getAtIndex(INT32, edge);
      double weight = getWeight(block, block.getNearEdgeCount() + edge);
      sums.merge(targets[row], values[entry & Integer.MAX_VALUE] * weight + 1, Double::sum);
      row += entry >>> 31;
    }
    return sums;
  }

  private static double getWeight(GraphBlock block, int edge) {
    return block.isWeighted() ? block.getWeights().getAtIndex(FLOAT64, edge) : 1;
  }

  @Test
  void targetsThatDifferOnlyAboveBit31HaveSeparateRows() {
    long[] targets = {5 + (1L << 33), 5, 5 + (1L << 32), 5 + (1L << 34)};
    VertexIds ids = new VertexIds.Numeric(new long[] {1});

    GraphBlock block = storeUnit(new UnitEdges(1L << 35, ids, 4, new int[4], targets, null));

    assertThat(block.readTargets()).containsExactly(targets[1], targets[2], targets[0], targets[3]);
  }

  @Test
  void writesTheDocumentedLayout() {
    long first = 1L << 32;
    UnitEdges unit =
        new UnitEdges(
            first,
            new VertexIds.Numeric(new long[] {5, 4}),
            4,
            new int[] {0, 1, 0, 1},
            new long[] {first + 1, 130, 130, 3},
            null);

    byte[] block = GraphBlockWriter.encodeBlock(unit, ALLOCATOR).toArray(JAVA_BYTE);

    List<String> expected =
        List.of(
            "02000000 00000000 0000000001000000",
            "02000000 01000000 03000000 02000000 02000000 03000000",
            "00000000 00000000 01000000 00000000",
            "ffff 0000000000000000 000000000000",
            "01000080 01000000 00000080 00000000",
            "02000000 02000000",
            "03 7f 000000000000",
            "00 0a 01");
    assertThat(HexFormat.of().formatHex(block))
        .isEqualTo(String.join("", expected).replace(" ", ""));
  }

  @Test
  void refusesEveryTruncationAndAnExtraByte() {
    UnitEdges unit = drawUnit(new SplittableRandom(1), 1L << 33, 9, 40);
    MemorySegment block = GraphBlockWriter.encodeBlock(unit, ALLOCATOR);
    MemorySegment extended = ALLOCATOR.allocate(block.byteSize() + 1).copyFrom(block);

    for (long length = 0; length < block.byteSize(); length++) {
      MemorySegment truncated = block.asSlice(0, length);
      assertThatIllegalArgumentException().isThrownBy(() -> openBlock(truncated, unit));
    }
    assertThatIllegalArgumentException().isThrownBy(() -> openBlock(extended, unit));
  }

  /** Only the block store's checksum can detect a changed weight, target or id. */
  @Test
  void refusesAFlippedBitOrStaysWithinBounds() {
    for (int seed = 0; seed < 6; seed++) {
      UnitEdges unit = drawUnit(new SplittableRandom(seed), 1L << 33, 9, 40);
      MemorySegment block = GraphBlockWriter.encodeBlock(unit, ALLOCATOR);
      BlockHeader header = BlockHeader.readHeader(block);
      for (Section section : Section.values()) {
        MemorySegment bytes = header.sliceSection(block, section);
        for (long bit = 0; bit < Byte.SIZE * bytes.byteSize(); bit++) {
          flipBit(bytes, bit);
          boolean isRefused = isRefused(block, unit);
          flipBit(bytes, bit);
          if (!List.of(Section.WEIGHTS, Section.FAR_TARGETS, Section.IDS).contains(section)) {
            assertThat(isRefused).as("seed %d, %s, bit %d", seed, section, bit).isTrue();
          }
        }
      }
      for (int bit = Integer.SIZE; bit < 40 * Byte.SIZE; bit++) {
        flipBit(block, bit);
        assertThat(isRefused(block, unit)).as("seed %d, header bit %d", seed, bit).isTrue();
        flipBit(block, bit);
      }
    }
  }

  private static void flipBit(MemorySegment bytes, long bit) {
    bytes.set(JAVA_BYTE, bit / 8, (byte) (bytes.get(JAVA_BYTE, bit / 8) ^ (1 << (bit % 8))));
  }

  private static boolean isRefused(MemorySegment content, UnitEdges unit) {
    UnitEdges decoded;
    try {
      decoded = readUnit(openBlock(content, unit));
    } catch (IllegalArgumentException e) {
      return true;
    }
    decoded.checkBounds();
    long graphVertexCount = RandomUnits.createMetadata(unit).getVertexCount();
    assertThat(listSortedEdges(decoded)).allMatch(edge -> edge.target() < graphVertexCount);
    return false;
  }

  @Test
  void refusesALaterVersion() {
    UnitEdges unit = drawSeededUnit(1);
    MemorySegment block = GraphBlockWriter.encodeBlock(unit, ALLOCATOR);
    block.set(INT32, 0, 3);

    assertThatThrownBy(() -> openBlock(block, unit))
        .isInstanceOf(StaggerException.class)
        .hasMessage("graph block has format version 3, but this release reads versions 1 to 2");
  }

  @Test
  void refusesASourceOutsideTheUnit() {
    VertexIds ids = new VertexIds.Numeric(new long[] {5, 4});
    UnitEdges unit = new UnitEdges(0, ids, 1, new int[] {2}, new long[] {0}, null);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> GraphBlockWriter.encodeBlock(unit, ALLOCATOR))
        .withMessage("an edge's source is 2, expected 0 to 1");
  }
}
