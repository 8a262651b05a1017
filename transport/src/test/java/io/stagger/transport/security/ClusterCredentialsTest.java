package io.stagger.transport.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.StaggerException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCredentialsTest {
  @TempDir Path directory;
  private ClusterCredentials credentials;

  @BeforeEach
  void generateCredentials() throws IOException {
    credentials = ClusterCredentials.generate(directory.resolve("node"), List.of());
  }

  @Test
  void onlyTheOwnerCanAccessTheFiles() throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve("node"))) {
      assertThat(files)
          .hasSize(5)
          .allSatisfy(file ->
              assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                  .endsWith("------"));
    }
  }

  @Test
  void neverOverwritesCredentials() {
    assertThatThrownBy(this::generateCredentials).isInstanceOf(FileAlreadyExistsException.class);
    assertThat(ClusterCredentials.load(directory.resolve("node")).getNodeKey())
        .isEqualTo(credentials.getNodeKey());
  }

  @Test
  void clientCopyHasTheTokenButNoNodeKey() throws IOException {
    Path copy = directory.resolve("client");
    ClientCredentials original = credentials.getClientCredentials();
    Files.createDirectory(copy);
    for (String name :
        List.of(ClientCredentials.CA_CERTIFICATE_FILE, ClientCredentials.API_TOKEN_FILE)) {
      Files.copy(directory.resolve("node").resolve(name), copy.resolve(name));
    }
    assertThat(original.matchesApiToken(ClientCredentials.load(copy).getApiToken())).isTrue();
    assertThat(original.matchesApiToken("")).isFalse();
    assertThat(copy.resolve(ClusterCredentials.NODE_KEY_FILE)).doesNotExist();
    assertThatThrownBy(() -> ClusterCredentials.load(copy))
        .isInstanceOf(StaggerException.class)
        .hasMessageContaining(ClusterCredentials.NODE_CERTIFICATE_FILE);
  }

  @Test
  void trustsOnlyItsOwnCluster() throws Exception {
    var other = ClusterCredentials.generate(directory.resolve("other"), List.of());
    X509Certificate[] ownChain = {credentials.getNodeCertificate()};
    X509Certificate[] otherChain = {other.getNodeCertificate(), credentials.getNodeCertificate()};
    var clientTrust =
        new ClusterTrustManager(credentials.getClientCredentials().getCaCertificate(), null);
    for (var trust : List.of(credentials.createTrustManager(), clientTrust)) {
      trust.checkServerTrusted(ownChain, "EC");
      assertThatThrownBy(() -> trust.checkServerTrusted(otherChain, "EC"))
          .isInstanceOf(CertificateException.class);
    }
  }
}
