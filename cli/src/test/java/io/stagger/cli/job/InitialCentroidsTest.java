package io.stagger.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.result.ElementType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.npy.NpyHeader;
import io.stagger.formats.point.PointReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitialCentroidsTest {
  @TempDir Path directory;
  private final SideInputOptions sideOptions = new SideInputOptions();

  @Test
  void matchesNumbersAsNamesEvenIfARangeSelectsThem() throws IOException {
    String points = ",0,1,2\n0,.1,.2,.3\n1,.4,.5,.6\n";
    assertThat(readReorderedCentroid(points)).containsExactly(0.5f, 1.5f, 2.5f);

    sideOptions.values.put("init.columns", "2-4");
    assertThat(readReorderedCentroid(points)).containsExactly(0.5f, 1.5f, 2.5f);
  }

  @Test
  void rejectsReorderedNumbersBesidePointsWithoutNames() {
    assertThatThrownBy(() -> readReorderedCentroid(".1,.2,.3\n.4,.5,.6\n"))
        .hasMessageContaining("do not ascend");
  }

  @Test
  void anOutputsCentroidsAreMatchedByNameThroughALink() throws IOException {
    Path output = Files.createDirectory(directory.resolve("clusters"));
    Files.writeString(
        output.resolve("job.json"),
        """
        {"id": "job-1", "idempotencyKey": "key", "state": "COMPLETE", "seconds": {},
         "schemas": {"input": "%s"}}
        """
            .formatted(
                PointReader.resolveSchema(
                        FileAccess.createUnrestricted().listFiles(writePoints("xy", "x,y")),
                        ReadOptions.DEFAULT)
                    .description()));
    byte[] header = NpyHeader.encode(ElementType.FLOAT32, 1, 2);
    ByteBuffer array = ByteBuffer.allocate(header.length + 8).order(ByteOrder.LITTLE_ENDIAN);
    Path centroids =
        Files.write(
            output.resolve("centroids.npy"), array.put(header).putFloat(1).putFloat(2).array());
    Path link = Files.createSymbolicLink(directory.resolve("latest.npy"), centroids);
    Path compressed = output.resolve("centroids.npy.gz");
    try (var stream = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      Files.copy(centroids, stream);
    }

    for (Path location : List.of(centroids, link, compressed)) {
      assertThat(
              InitialCentroids.readCentroids(
                      location.toString(), writePoints("yx", "y,x"), Map.of(), sideOptions)
                  .values())
          .containsExactly(2, 1);
    }
    assertThatThrownBy(() ->
            InitialCentroids.readCentroids(
                link.toString(), writePoints("yz", "y,z"), Map.of(), sideOptions))
        .hasMessageContaining("'y' is coordinate 1 of the points, but 2");
    assertThat(
            InitialCentroids.readCentroids(
                    link.toString(), writePoints("xz", "x,z"), Map.of(), sideOptions)
                .values())
        .containsExactly(1, 2);
  }

  @Test
  void anEmptyFileOfPointsIsNamedAsACause() {
    assertThatThrownBy(() -> readReorderedCentroid("")).hasMessageContaining("no rows");
  }

  private String writePoints(String name, String header) throws IOException {
    return Files.writeString(directory.resolve(name), header + "\n.1,.2\n.3,.4\n").toString();
  }

  private float[] readReorderedCentroid(String points) throws IOException {
    Path input = Files.writeString(directory.resolve("points"), points);
    Path init = Files.writeString(directory.resolve("init"), ",0,2,1\n0,0.5,2.5,1.5\n");
    return InitialCentroids.readCentroids(init.toString(), input.toString(), Map.of(), sideOptions)
        .values();
  }
}
