package io.stagger.generator;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.graph.GraphShape;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartCompressionTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"ZSTD, part-00000.tsv.zst", "GZIP, part-00000.tsv.gz"})
  void aFileOfSeveralChunksDecompressesToThePlainFile(PartCompression compression, String fileName)
      throws IOException {
    PartFiles parts = new GraphGenerator(GraphShape.WEB, 100_000, 1).createPartFiles();
    byte[] expected = Files.readAllBytes(parts.writeShard(directory, 1, 0, 1).getFirst());

    compression.compressParts(parts).writeShard(directory, 1, 0, 1);

    Path file = directory.resolve(fileName);
    assertThat(Files.size(file)).isLessThan(expected.length / 2);
    try (InputStream stored = Files.newInputStream(file);
        InputStream content =
            compression == PartCompression.ZSTD
                ? new ZstdInputStream(stored)
                : new GZIPInputStream(stored)) {
      assertThat(content.readAllBytes()).isEqualTo(expected);
    }
  }
}
