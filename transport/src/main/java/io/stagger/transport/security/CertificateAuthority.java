package io.stagger.transport.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import org.bouncycastle.asn1.nist.NISTObjectIdentifiers;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.cert.bc.BcX509v3CertificateBuilder;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.crypto.generators.ECKeyPairGenerator;
import org.bouncycastle.crypto.params.AsymmetricKeyParameter;
import org.bouncycastle.crypto.params.ECKeyGenerationParameters;
import org.bouncycastle.crypto.params.ECNamedDomainParameters;
import org.bouncycastle.crypto.util.PrivateKeyInfoFactory;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.bc.BcECContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * A single-use authority: it signs one node certificate, and its private key is never stored. It
 * uses Bouncy Castle's P-256, because the JDK's first builds a table, which delays each {@code
 * --local} command; see journal/local-cluster.md.
 */
final class CertificateAuthority {
  private static final X500Name AUTHORITY_NAME = new X500Name("CN=Stagger cluster CA");
  private static final Duration VALIDITY = Duration.ofDays(20 * 365);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(365);

  /** The generated material, in PEM format. */
  record PemFiles(String caCertificate, String nodeCertificate, String nodeKey) {}

  private CertificateAuthority() {}

  static PemFiles issueCertificates(Collection<String> hosts) throws IOException {
    try {
      var curve =
          new ECNamedDomainParameters(
              SECObjectIdentifiers.secp256r1,
              CustomNamedCurves.getByOID(SECObjectIdentifiers.secp256r1));
      var generator = new ECKeyPairGenerator();
      generator.init(new ECKeyGenerationParameters(curve, new SecureRandom()));
      AsymmetricCipherKeyPair authorityKeys = generator.generateKeyPair();
      AsymmetricCipherKeyPair nodeKeys = generator.generateKeyPair();
      var authority =
          createBuilder(AUTHORITY_NAME, authorityKeys.getPublic(), authorityKeys.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      GeneralName[] names =
          hosts.stream().map(CertificateAuthority::toGeneralName).toArray(GeneralName[]::new);
      var nodeName = new X500Name("CN=" + ClusterCredentials.NODE_NAME);
      var node =
          createBuilder(nodeName, nodeKeys.getPublic(), authorityKeys.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      var signer =
          new BcECContentSignerBuilder(
                  new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256),
                  new AlgorithmIdentifier(NISTObjectIdentifiers.id_sha256))
              .build(authorityKeys.getPrivate());
      return new PemFiles(
          encodePem("CERTIFICATE", authority.build(signer).getEncoded()),
          encodePem("CERTIFICATE", node.build(signer).getEncoded()),
          encodePem(
              "PRIVATE KEY",
              PrivateKeyInfoFactory.createPrivateKeyInfo(nodeKeys.getPrivate()).getEncoded()));
    } catch (OperatorCreationException e) {
      throw new IllegalStateException("Cannot generate ECDSA P-256 certificates", e);
    }
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name subject, AsymmetricKeyParameter subjectKey, AsymmetricKeyParameter authorityKey)
      throws IOException {
    Instant now = Instant.now();
    var extensions = new BcX509ExtensionUtils();
    return new BcX509v3CertificateBuilder(
            AUTHORITY_NAME,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
            Date.from(now.plus(VALIDITY)),
            subject,
            subjectKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            extensions.createSubjectKeyIdentifier(subjectKey))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(authorityKey));
  }

  private static GeneralName toGeneralName(String host) {
    boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static String encodePem(String type, byte[] content) throws IOException {
    var text = new StringWriter();
    try (var writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}
