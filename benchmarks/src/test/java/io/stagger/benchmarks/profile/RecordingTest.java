package io.stagger.benchmarks.profile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class RecordingTest {
  @TempDir Path directory = Path.of("");

  @Test
  @EnabledOnOs(OS.LINUX)
  void aSampleHasTheCpuTimeOfAThreadSinceThePreviousSample() throws InterruptedException {
    var sampler = new ResourceSampler(true);
    List<ProcessHandle> processes = List.of(ProcessHandle.current());
    List<Map<String, Long>> samples = new ArrayList<>();
    Thread.ofPlatform()
        .name("spinner-7")
        .start(() -> {
          for (long nanos : List.of(300_000_000L, 400_000_000L)) {
            while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < nanos) {
              Thread.onSpinWait();
            }
            samples.add(sampler.takeSample(processes));
          }
        })
        .join();

    long firstTicks = samples.getFirst().getOrDefault("thread.spinner", 0L);
    long secondTicks = samples.getLast().getOrDefault("thread.spinner", 0L);
    assertThat(firstTicks).isGreaterThanOrEqualTo(29);
    assertThat(secondTicks).isLessThan(firstTicks);
    assertThat(firstTicks + secondTicks).isGreaterThanOrEqualTo(39);
    assertThat(samples.getLast().get("level.residentMib")).isPositive();
  }

  @Test
  void aReplacementContinuesTheRecordingOfItsMachine() throws IOException {
    for (String nodeId : List.of("worker-0", "worker-1")) {
      try (var files = new RecordingFiles(directory)) {
        for (String line :
            List.of(
                "start\t5000",
                "nodes\t" + nodeId,
                "columns\ta\tb",
                "sample\t500\t\t7",
                "log\t\tat X")) {
          files.writeLine("host", line);
        }
      }
    }

    Recording recording = Recording.readRecordings(directory).getFirst();

    assertThat(recording.samples())
        .extracting(Recording.Sample::nodeId)
        .containsExactly("worker-0", "worker-1");
    assertThat(recording.samples().getLast().getRate("b")).isEqualTo(14);
    assertThat(recording.logLines()).contains(new Recording.LogLine(5.5, "\tat X"));
  }

  @Test
  void theLogTailReturnsEachCompleteWarningOnceAndCountsThoseItOmits() throws IOException {
    Path file = Files.writeString(directory.resolve("node.log"), "[t] INFO a\n[t] WARN b\n[t] ERR");
    var tail = new LogTail();
    assertThat(tail.readLines(file)).containsExactly("[t] WARN b");

    Files.writeString(file, "OR c\n" + "[t] WARN d\n".repeat(399), StandardOpenOption.APPEND);

    assertThat(tail.readLines(file))
        .startsWith("[t] ERROR c")
        .endsWith("(100 lines omitted)")
        .hasSize(301);
    assertThat(tail.readLines(file)).isEmpty();
  }
}
