package io.stagger.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddressCacheTest {
  private static final String PROGRAM =
      """
      void main() throws Exception {
        for (String address : List.of("127.0.0.2", "127.0.0.3")) {
          Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), address + " moved");
          IO.println(InetAddress.getByName("moved"));
          Thread.sleep(2100);
        }
      }
      """;

  @Test
  void aNodeResolvesANameAgainAfterTwoSeconds(@TempDir Path directory) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("stagger.home"), "bin", "lib", "jvm.options"),
                "-Djdk.net.hosts.file=" + Files.createFile(directory.resolve("hosts")),
                "-cp",
                System.getProperty("java.class.path"),
                Files.writeString(directory.resolve("Resolver.java"), PROGRAM).toString())
            .start();

    assertThat(process.inputReader().lines()).containsExactly("moved/127.0.0.2", "moved/127.0.0.3");
    assertThat(process.waitFor(30, TimeUnit.SECONDS)).isTrue();
  }
}
