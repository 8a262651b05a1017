package io.stagger.benchmarks.machines;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.result.ResultValues;
import io.stagger.formats.npy.NpyArray;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultDigestTest {
  @TempDir Path directory;

  @Test
  void estimatesTheL1DistanceOfDifferentlyDividedRanks() throws IOException {
    RankSketch expected = digestRanks(1, 0).sumRanks();
    assertThat(digestRanks(7, 0).sumRanks().estimateL1Distance(expected)).isLessThan(1e-13);
    RankSketch actual = digestRanks(7, 1e-9).sumRanks();
    assertThat(actual.idChecksum()).isEqualTo(expected.idChecksum());
    assertThat(actual.estimateL1Distance(expected)).isBetween(0.6e-6, 1.5e-6);
  }

  @Test
  void checksumsArraysByElementIndex() throws IOException {
    writeLabels("whole/labels.npy", 1, 2, 3);
    writeLabels("swapped/labels.npy", 2, 1, 3);
    writeLabels("parts/labels/part-0.npy", 1);
    writeLabels("parts/labels/part-1.npy", 2, 3);
    assertThat(ResultDigest.readDirectory(directory.resolve("whole")).sumArrays())
        .isEqualTo(ResultDigest.readDirectory(directory.resolve("parts")).sumArrays())
        .isNotEqualTo(ResultDigest.readDirectory(directory.resolve("swapped")).sumArrays());
  }

  @Test
  void reportsDistantRanksMissingPartsAndDifferentLabels() throws IOException {
    ResultDigest expected = digestRanks(1, 0);
    assertThat(digestRanks(7, 1e-10).findMismatch(expected)).isEmpty();
    assertThat(digestRanks(7, 1e-8).findMismatch(expected).orElseThrow()).contains("L1");
    ResultDigest incomplete = digestRanks(7, 0);
    incomplete.rankParts().remove("ranks/part-3");
    assertThat(incomplete.findMismatch(expected).orElseThrow()).contains("857 ids");
    assertThat(ResultDigest.EMPTY.findMismatch(ResultDigest.EMPTY)).isPresent();
    writeLabels("first/labels.npy", 1, 2);
    writeLabels("second/labels.npy", 2, 1);
    ResultDigest labels = ResultDigest.readDirectory(directory.resolve("first"));
    assertThat(ResultDigest.readDirectory(directory.resolve("second")).findMismatch(labels))
        .isPresent();
  }

  private ResultDigest digestRanks(int partCount, double error) throws IOException {
    Path output = Files.createTempDirectory(directory, "output");
    Path ranks = Files.createDirectory(output.resolve("ranks"));
    for (int id = 0; id < 1000; id++) {
      Files.writeString(
          ranks.resolve("part-" + id % partCount),
          id + "\t" + (1e-3 + (id % 2 == 0 ? error : -error)) + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    }
    return ResultDigest.readDirectory(output);
  }

  private void writeLabels(String name, int... labels) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    new NpyArray(
            new long[] {labels.length},
            new ResultValues(
                io.stagger.api.result.ElementType.INT32, MemorySegment.ofArray(labels)))
        .write(file);
  }
}
