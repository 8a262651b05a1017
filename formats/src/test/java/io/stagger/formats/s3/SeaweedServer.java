package io.stagger.formats.s3;

import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import software.amazon.awssdk.services.s3.S3Client;

/** A SeaweedFS process that serves one bucket on the loopback interface. */
final class SeaweedServer implements AutoCloseable {
  static final String BUCKET = "bucket";

  private static final List<String> SERVICES = List.of("master", "volume", "filer", "s3");
  private static final String IDENTITIES =
      """
      {"identities": [{"name": "test", "actions": ["Admin", "Read", "List", "Write"],
        "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]},
        {"name": "limited",
        "actions": ["Read", "List:bucket/root/limited/day=1/*", "List:bucket/root/limited/table/*"],
        "credentials": [{"accessKey": "limited-key", "secretKey": "test-secret"}]}]}
      """;

  private final Process process;
  private final Map<String, String> environment;

  SeaweedServer(Path executable, Path directory) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                executable.toString(),
                "server",
                "-s3",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-dir=" + directory,
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=64",
                "-volume.minFreeSpace=0",
                "-volume.max=32",
                "-s3.port.iceberg=0",
                "-s3.config=" + Files.writeString(directory.resolve("s3.json"), IDENTITIES)));
    List<ServerSocket> reservations = new ArrayList<>();
    for (String service : SERVICES) {
      for (String option : List.of("port.grpc", "port")) {
        reservations.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        command.add("-%s.%s=%d".formatted(service, option, reservations.getLast().getLocalPort()));
      }
    }
    environment =
        Map.of(
            "AWS_ENDPOINT_URL", "http://127.0.0.1:" + reservations.getLast().getLocalPort(),
            "AWS_ACCESS_KEY_ID", "test-key",
            "AWS_SECRET_ACCESS_KEY", "test-secret");
    for (ServerSocket reservation : reservations) {
      reservation.close();
    }
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile())
            .start();
  }

  /** Finds {@code weed} on the PATH. */
  static Optional<Path> findExecutable() {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
        .map(directory -> Path.of(directory, "weed"))
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** Waits until the server answers, and creates the bucket. */
  void createBucket() {
    try (S3Client client = new S3Settings(environment).createClient()) {
      await()
          .atMost(Duration.ofMinutes(2))
          .ignoreExceptions()
          .untilAsserted(() -> client.listBuckets());
      client.createBucket(request -> request.bucket(BUCKET));
    }
  }

  Map<String, String> getEnvironment() {
    return environment;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
