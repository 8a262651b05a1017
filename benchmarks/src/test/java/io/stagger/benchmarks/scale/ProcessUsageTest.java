package io.stagger.benchmarks.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ProcessUsageTest {
  @Test
  void readsSocketsThreadsAndMemoryOfRunningProcess() throws Exception {
    try (var _ = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ProcessUsage usage = ProcessUsage.readUsage(ProcessHandle.current()).orElseThrow();
      assertThat(usage.socketCount()).isPositive();
      assertThat(usage.threadCount()).isGreaterThan(1);
      assertThat(usage.privateMib()).isGreaterThan(1);
    }
    assertThat(ProcessUsage.readAvailableProcessIdCount()).isPositive();
  }

  @Test
  void returnsEmptyForEndedProcess() throws Exception {
    Process process = new ProcessBuilder("true").start();
    process.waitFor();
    assertThat(ProcessUsage.readUsage(process.toHandle())).isEmpty();
  }
}
