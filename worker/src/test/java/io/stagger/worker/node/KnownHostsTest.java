package io.stagger.worker.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.storage.disk.FileDisk;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.TaskPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class KnownHostsTest {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void theRecordOfDepartedEphemeralHostsIsBounded(@TempDir Path directory) throws IOException {
    try (FileDisk disk = FileDisk.open(directory)) {
      var hosts = new KnownHosts(disk, new IdlePool());
      for (int index = 1; index <= 2000; index++) {
        WorkerInfo.Builder member = WorkerInfo.newBuilder().setIsEphemeral(true).setDiskId(index);
        hosts.recordMembers(List.of(member.setHost("pod-" + index).build()), "own");
      }
      assertThat(hosts.listDiskGroups().size()).isLessThan(2000);
    }
  }

  private static final class IdlePool implements TaskPool {
    @Override
    public int getThreadCount() {
      return 1;
    }

    @Override
    public <T> void submit(
        Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {}
  }
}
