package io.stagger.client;

import io.stagger.api.StaggerException;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The file {@code client.json} of a cluster directory: all that a client needs.
 *
 * @param coordinators the base URL of each coordinator, by node id. The scheme {@code http}, which
 *     earlier releases wrote for loopback, becomes {@code https}.
 * @param token the bearer token of the HTTP API
 * @param certificateAuthority the PEM certificate that coordinators must chain to
 */
public record ClientConfig(
    Map<String, URI> coordinators, String token, String certificateAuthority) {
  public static final String FILE_NAME = "client.json";

  public ClientConfig {
    Map<String, URI> urls = new TreeMap<>(coordinators);
    urls.replaceAll((_, url) -> convertToHttps(url));
    coordinators = Collections.unmodifiableMap(urls);
    Objects.requireNonNull(token, "token is required");
    Objects.requireNonNull(certificateAuthority, "certificateAuthority is required");
    if (coordinators.isEmpty() || token.isEmpty()) {
      throw new IllegalArgumentException("coordinators and token must not be empty");
    }
  }

  private static URI convertToHttps(URI url) {
    if (!"https".equals(url.getScheme()) && !"http".equals(url.getScheme())) {
      throw new IllegalArgumentException(
          "a coordinator URL must start with https://, but is " + url);
    }
    return URI.create("https:" + url.getRawSchemeSpecificPart());
  }

  public static ClientConfig read(Path clusterDirectory) {
    Path file = clusterDirectory.resolve(FILE_NAME);
    try {
      return StartupJson.parseRecord(Files.readAllBytes(file), ClientConfig.class);
    } catch (NoSuchFileException e) {
      throw StaggerException.invalidInput(
          "%s is not a cluster directory: it has no %s".formatted(clusterDirectory, FILE_NAME));
    } catch (IOException e) {
      throw StaggerException.invalidInput("cannot read %s: %s".formatted(file, e));
    }
  }

  /** Replaces the file atomically. Only its owner can read it. */
  public void write(Path clusterDirectory) throws IOException {
    Path temporaryFile = Files.createTempFile(clusterDirectory, FILE_NAME, ".tmp");
    Files.writeString(temporaryFile, Json.formatIndented(this) + "\n", StandardOpenOption.SYNC);
    Files.move(temporaryFile, clusterDirectory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Omits the token, so that it stays out of logs. */
  @Override
  public String toString() {
    return "ClientConfig" + coordinators;
  }
}
