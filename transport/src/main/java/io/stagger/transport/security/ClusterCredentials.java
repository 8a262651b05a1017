package io.stagger.transport.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;

/** The key and certificate that prove membership of a cluster. All of its nodes share them. */
public final class ClusterCredentials {
  /** A DNS name that the node certificate always contains. */
  public static final String NODE_NAME = "stagger-node";

  public static final String NODE_CERTIFICATE_FILE = "node.crt";
  public static final String NODE_KEY_FILE = "node.key";
  private static final int TOKEN_BYTES = 32;

  private final ClientCredentials clientCredentials;
  private final X509Certificate nodeCertificate;
  private final PrivateKey nodeKey;

  private ClusterCredentials(Path directory) {
    clientCredentials = ClientCredentials.load(directory);
    nodeCertificate = CredentialFiles.readCertificate(directory.resolve(NODE_CERTIFICATE_FILE));
    nodeKey = CredentialFiles.readPrivateKey(directory.resolve(NODE_KEY_FILE));
  }

  /**
   * Writes new node and client credentials to {@code directory}, and fails if it has some already.
   *
   * @param coordinatorHosts names or addresses for the certificate, in addition to loopback. Only
   *     third-party HTTPS clients, such as browsers, check them.
   */
  public static ClusterCredentials generate(Path directory, Collection<String> coordinatorHosts)
      throws IOException {
    var hosts = new LinkedHashSet<>(List.of(NODE_NAME, "localhost", "127.0.0.1", "::1"));
    hosts.addAll(coordinatorHosts);
    CertificateAuthority.PemFiles files = CertificateAuthority.issueCertificates(hosts);
    byte[] token = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(token);
    CredentialFiles.writeText(
        directory.resolve(ClientCredentials.CA_CERTIFICATE_FILE), files.caCertificate());
    CredentialFiles.writeText(
        directory.resolve(ClientCredentials.API_TOKEN_FILE), HexFormat.of().formatHex(token));
    CredentialFiles.writeText(directory.resolve(NODE_CERTIFICATE_FILE), files.nodeCertificate());
    CredentialFiles.writeText(directory.resolve(NODE_KEY_FILE), files.nodeKey());
    return load(directory);
  }

  /** Loads what {@link #generate} wrote. A missing or damaged file gives UNAUTHENTICATED. */
  public static ClusterCredentials load(Path directory) {
    return new ClusterCredentials(directory);
  }

  public ClientCredentials getClientCredentials() {
    return clientCredentials;
  }

  X509Certificate getNodeCertificate() {
    return nodeCertificate;
  }

  PrivateKey getNodeKey() {
    return nodeKey;
  }

  /** Returns a trust manager that accepts this cluster's nodes alone, under any host name. */
  public X509ExtendedTrustManager createTrustManager() {
    return new ClusterTrustManager(clientCredentials.getCaCertificate(), nodeCertificate);
  }

  public KeyManager createKeyManager() {
    return createKeyManagerFactory().getKeyManagers()[0];
  }

  public KeyManagerFactory createKeyManagerFactory() {
    try {
      // The store exists only in memory, so its password protects nothing. The default
      // type, PKCS12, would spend half of a node's start-up time on deriving a key from it.
      char[] password = NODE_NAME.toCharArray();
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      store.setKeyEntry(NODE_NAME, nodeKey, password, new X509Certificate[] {nodeCertificate});
      var factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      factory.init(store, password);
      return factory;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("Cannot create a key manager for the node key", e);
    }
  }

  /** Returns a context that presents the node certificate, as an HTTPS server needs. */
  public SSLContext createSslContext() {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(
          new KeyManager[] {createKeyManager()}, new TrustManager[] {createTrustManager()}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot create a TLS 1.3 node context", e);
    }
  }
}
