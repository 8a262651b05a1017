package io.stagger.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.StaggerException;
import io.stagger.formats.output.OutputLookup;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreportedHostsTest {
  private static final OutputFinder FINDER =
      (_, _) -> {
        throw StaggerException.invalidInput(OutputLookup.UNREPORTED_HOSTS_MESSAGE);
      };

  @Test
  void pageRankNeedsTheLookupOnlyWithARoundCount() {
    var command = new PageRankCommand();
    command.outputFinder = FINDER;
    assertThat(command.findWarmStartOnWorkers(List.of("/out"))).isEmpty();

    command.roundCount = 3;
    assertThatThrownBy(() -> command.findWarmStartOnWorkers(List.of("/out")))
        .hasMessage(OutputLookup.UNREPORTED_HOSTS_MESSAGE);
  }

  @Test
  void aRepeatedRunDoesNotNeedTheLookupOfItsOutput(@TempDir Path directory) {
    assertThat(JobFile.findJobOnWorkers(directory + "/out", FINDER)).isEmpty();
  }
}
