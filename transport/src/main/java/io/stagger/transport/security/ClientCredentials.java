package io.stagger.transport.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** What a client of the HTTP API needs: the CA certificate and a token. It cannot act as a node. */
public final class ClientCredentials {
  public static final String CA_CERTIFICATE_FILE = "ca.crt";
  public static final String API_TOKEN_FILE = "api-token";
  private static final int MIN_TOKEN_LENGTH = 32;

  private final X509Certificate caCertificate;
  private final String authorityPem;
  private final String apiToken;

  private ClientCredentials(Path directory) {
    caCertificate = CredentialFiles.readCertificate(directory.resolve(CA_CERTIFICATE_FILE));
    authorityPem = CredentialFiles.readText(directory.resolve(CA_CERTIFICATE_FILE));
    apiToken = CredentialFiles.readText(directory.resolve(API_TOKEN_FILE)).strip();
    if (apiToken.length() < MIN_TOKEN_LENGTH) {
      throw new StaggerException(
          ErrorCode.UNAUTHENTICATED,
          "The token in %s has %d characters; at least %d are required"
              .formatted(directory.resolve(API_TOKEN_FILE), apiToken.length(), MIN_TOKEN_LENGTH));
    }
  }

  /** Loads the two files. A missing or damaged one gives {@link ErrorCode#UNAUTHENTICATED}. */
  public static ClientCredentials load(Path directory) {
    return new ClientCredentials(directory);
  }

  X509Certificate getCaCertificate() {
    return caCertificate;
  }

  public String getAuthorityPem() {
    return authorityPem;
  }

  public String getApiToken() {
    return apiToken;
  }

  /** Compares {@code candidate} with the token in constant time. */
  public boolean matchesApiToken(String candidate) {
    return MessageDigest.isEqual(candidate.getBytes(UTF_8), apiToken.getBytes(UTF_8));
  }

  /** Returns a context that trusts this cluster's nodes alone, under any host name. */
  public SSLContext createSslContext() {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(null, new TrustManager[] {new ClusterTrustManager(caCertificate, null)}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot create a TLS 1.3 client context", e);
    }
  }
}
