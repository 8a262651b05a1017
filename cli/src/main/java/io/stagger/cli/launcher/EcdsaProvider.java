package io.stagger.cli.launcher;

import java.security.InvalidKeyException;
import java.security.InvalidParameterException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Security;
import java.security.SignatureSpi;
import java.security.interfaces.ECPublicKey;
import org.bouncycastle.crypto.Signer;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.crypto.params.ECDomainParameters;
import org.bouncycastle.crypto.params.ECPublicKeyParameters;
import org.bouncycastle.crypto.signers.DSADigestSigner;
import org.bouncycastle.crypto.signers.ECDSASigner;
import org.bouncycastle.math.ec.ECPoint;

/**
 * Lets Bouncy Castle verify the P-256 signatures of a client's TLS handshakes. The JDK first builds
 * a table that pays only after hundreds of signatures; see journal/client-start.md.
 */
public final class EcdsaProvider extends Provider {
  private static final long serialVersionUID = 1;

  EcdsaProvider() {
    super("StaggerEcdsa", "1", "Verifies ECDSA signatures on P-256");
    putService(
        new Service(this, "Signature", "SHA256withECDSA", Verifier.class.getName(), null, null) {
          @Override
          public Object newInstance(Object parameter) {
            return new Verifier();
          }
        });
  }

  /** Must precede this process's first use of a security provider. */
  public static void installProvider() {
    // The insertion loads every listed provider. This ends the list before Kerberos and PKCS #11.
    Security.setProperty("security.provider.6", "");
    Security.insertProviderAt(new EcdsaProvider(), 1);
  }

  /** Initializes and compiles the curve's arithmetic. */
  static ECPoint multiplyGenerator() {
    return Verifier.CURVE.getG().multiply(Verifier.CURVE.getN().shiftRight(1));
  }

  /** An {@link InvalidKeyException} passes the operation to the next provider. */
  private static final class Verifier extends SignatureSpi {
    private static final ECDomainParameters CURVE =
        new ECDomainParameters(CustomNamedCurves.getByName("secp256r1"));

    private final Signer signer = new DSADigestSigner(new ECDSASigner(), new SHA256Digest());

    @Override
    protected void engineInitVerify(PublicKey publicKey) throws InvalidKeyException {
      if (!(publicKey instanceof ECPublicKey key
          && key.getParams().getOrder().equals(CURVE.getN()))) {
        throw new InvalidKeyException("publicKey is not on the curve P-256");
      }
      signer.init(
          false,
          new ECPublicKeyParameters(
              CURVE.getCurve().createPoint(key.getW().getAffineX(), key.getW().getAffineY()),
              CURVE));
    }

    @Override
    protected void engineUpdate(byte value) {
      signer.update(value);
    }

    @Override
    protected void engineUpdate(byte[] bytes, int offset, int length) {
      signer.update(bytes, offset, length);
    }

    @Override
    protected boolean engineVerify(byte[] signature) {
      return signer.verifySignature(signature);
    }

    @Override
    protected void engineInitSign(PrivateKey privateKey) throws InvalidKeyException {
      throw new InvalidKeyException("this provider does not sign");
    }

    @Override
    protected byte[] engineSign() {
      throw new UnsupportedOperationException("this provider does not sign");
    }

    @Override
    @Deprecated
    protected void engineSetParameter(String name, Object value) {
      throw new InvalidParameterException(name);
    }

    @Override
    @Deprecated
    protected Object engineGetParameter(String name) {
      throw new InvalidParameterException(name);
    }
  }
}
