package io.stagger.transport.security;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Trusts the certificate that the cluster's CA signed, at any address. The CA signs nothing but the
 * certificate that all nodes share, so a host name check would not narrow the set of trusted keys.
 */
final class ClusterTrustManager extends X509ExtendedTrustManager {
  private final X509Certificate caCertificate;
  private final @Nullable X509Certificate ownCertificate;

  /** A peer that presents {@code ownCertificate} needs no path validation. */
  ClusterTrustManager(X509Certificate caCertificate, @Nullable X509Certificate ownCertificate) {
    this.caCertificate = caCertificate;
    this.ownCertificate = ownCertificate;
  }

  private void validateChain(X509Certificate[] chain) throws CertificateException {
    if (chain[0].equals(ownCertificate)) {
      return;
    }
    try {
      var parameters = new PKIXParameters(Set.of(new TrustAnchor(caCertificate, null)));
      parameters.setRevocationEnabled(false);
      var path = CertificateFactory.getInstance("X.509").generateCertPath(List.of(chain[0]));
      CertPathValidator.getInstance("PKIX").validate(path, parameters);
    } catch (GeneralSecurityException e) {
      throw new CertificateException("The peer's certificate is not valid for this cluster", e);
    }
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[] {caCertificate};
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    validateChain(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    validateChain(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    validateChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    validateChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    validateChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    validateChain(chain);
  }
}
