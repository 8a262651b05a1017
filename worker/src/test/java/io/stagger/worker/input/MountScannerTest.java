package io.stagger.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.MountTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountScannerTest {
  private static final String DISK = "20 1 8:1 / / rw shared:1 - ext4 /dev/sda1 rw\n";

  @Test
  void machinesAgreeOnlyOnTheSameNetworkFileSystem() throws IOException {
    String mounts = DISK + "30 20 0:%d / /pool/my\\040files rw - nfs4 %s:/export rw\n";
    MountTable first = createTable("/pool", mounts.formatted(40, "server"), "machine-1");
    MountTable second = createTable("/pool", mounts.formatted(41, "server"), "machine-2");
    MountTable third = createTable("/pool", mounts.formatted(40, "other"), "machine-1");

    assertThat(listEqualPaths(first, second)).containsExactly("/pool/my files");
    assertThat(listEqualPaths(first, third)).containsExactly("/pool");
    assertThat(first.getVersion()).isNotEqualTo(third.getVersion());
  }

  @Test
  void anAutomountDoesNotDependOnItsUse() throws IOException {
    String idle = DISK + "30 20 0:40 / /pool rw - autofs /etc/auto.pool rw\n";
    String used = idle + "31 30 0:41 / /pool/links rw - nfs4 server:/links rw\n";

    assertThat(createTable("/pool", used, "machine-1"))
        .isEqualTo(createTable("/pool", idle, "machine-2"));
  }

  @Test
  void aRootThatIsALinkHasTheIdentityOfItsTarget(@TempDir Path directory) throws IOException {
    Path target = Files.createDirectory(directory.toRealPath().resolve("target"));
    String link = Files.createSymbolicLink(directory.resolve("link"), target).toString();
    String mounts = DISK + "30 20 0:40 / %s rw - lustre server:/fs rw\n".formatted(target);

    assertThat(
            listEqualPaths(
                createTable(link, mounts, "machine-1"), createTable(link, mounts, "machine-2")))
        .containsExactlyInAnyOrder(link, target.toString());
  }

  private static MountTable createTable(String root, String mountInfo, String machine)
      throws IOException {
    return new MountScanner(List.of(root, "s3://bucket")).createTable(mountInfo, machine);
  }

  private static List<String> listEqualPaths(MountTable first, MountTable second) {
    return first.getIdentitiesByPathMap().keySet().stream()
        .filter(path ->
            first.getIdentitiesByPathOrThrow(path) == second.getIdentitiesByPathOrThrow(path))
        .toList();
  }
}
