package io.stagger.formats;

import static io.stagger.formats.TestFiles.compressGzip;
import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static io.stagger.formats.TestFiles.readResource;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mutated file gives an input error or rows, and the same outcome for any split size. */
class ParserFuzzTest {
  private static final int MUTATION_COUNT = Integer.getInteger("stagger.fuzz.count", 600);
  private static final String SYNTAX = "0123456789 \t,;\r\n\"#-.e()'";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 2\n12345678 1234567890123456789\r\n3 4",
        "src,dst\n\"a,b\",c\n#\nd,\"e\"\"\"\n"
      })
  void readsMutatedEdges(String text) {
    checkMutations(
        "edges",
        text.getBytes(ISO_8859_1),
        (file, splitBytes) -> readEdges(file, RowShape.EDGE, Map.of(), splitBytes));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"float16.npy", "fortran.npy", "version3.npy", "points.fvecs", "points.txt"})
  void readsMutatedPoints(String name) throws IOException {
    for (byte[] content : List.of(readResource(name), compressGzip(readResource(name)))) {
      checkMutations(name, content, (file, splitBytes) -> readPoints(file, Map.of(), splitBytes));
    }
  }

  @Test
  void acceptsExactlyTheIntegerPairsThatTheJdkParses() {
    Random random = new Random(2);
    Map<String, String> options = Map.of("ids", "integer", "header", "false", "delimiter", "comma");
    for (int iteration = 0; iteration < 4 * MUTATION_COUNT; iteration++) {
      char[] id = Long.toUnsignedString(random.nextLong() >>> random.nextInt(64)).toCharArray();
      id[random.nextInt(id.length)] =
          (char) (random.nextBoolean() ? random.nextInt('-', '=') : random.nextInt('-', 256));
      String text = String.valueOf(id);
      String digits = text.matches("\\d{1,3}\\.000") ? text : text.replaceFirst("[.eE]0+\\z", "");
      int maxBitLength = digits.equals(text) ? (text.startsWith("-") ? 63 : 64) : 53;
      Optional<List<String>> expected =
          digits.matches("-?[0-9]+") && new BigInteger(digits).bitLength() <= maxBitLength
              ? Optional.of(List.of("1|" + new BigInteger(digits)))
              : Optional.empty();
      InputFile file = createFile("edges", ("1," + text + "\n").getBytes(ISO_8859_1));

      assertThat(tryRead(() -> readEdges(file, RowShape.EDGE, options, 100)))
          .as(text)
          .isEqualTo(expected);
    }
  }

  private static void checkMutations(
      String name, byte[] original, BiFunction<InputFile, Integer, List<String>> reader) {
    for (int seed = 0; seed < MUTATION_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      byte[] bytes =
          Arrays.copyOf(
              original,
              random.nextInt(4) > 0 ? original.length : random.nextInt(1, original.length + 9));
      for (int count = random.nextInt(4); count > 0; count--) {
        bytes[random.nextInt(bytes.length)] =
            (byte)
                (random.nextInt(4) > 0
                    ? SYNTAX.codePointAt(random.nextInt(SYNTAX.length()))
                    : random.nextInt());
      }
      InputFile file = createFile(name, bytes);
      int splitBytes = 1 + bytes.length / random.nextInt(2, 6);

      assertThat(tryRead(() -> reader.apply(file, splitBytes)))
          .as("seed %d", seed)
          .isEqualTo(tryRead(() -> reader.apply(file, bytes.length)));
    }
  }

  private static Optional<List<String>> tryRead(Supplier<List<String>> reader) {
    try {
      return Optional.of(reader.get());
    } catch (StaggerException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_INPUT);
      return Optional.empty();
    }
  }
}
