package io.stagger.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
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

  private float[] readReorderedCentroid(String points) throws IOException {
    Path input = Files.writeString(directory.resolve("points"), points);
    Path init = Files.writeString(directory.resolve("init"), ",0,2,1\n0,0.5,2.5,1.5\n");
    return InitialCentroids.readCentroids(init.toString(), input.toString(), Map.of(), sideOptions)
        .values();
  }
}
