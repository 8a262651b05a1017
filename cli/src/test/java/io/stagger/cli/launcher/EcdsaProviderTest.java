package io.stagger.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import org.junit.jupiter.api.Test;

class EcdsaProviderTest {
  private static final String ALGORITHM = "SHA256withECDSA";
  private static final byte[] MESSAGE = {1, 2, 3};

  @Test
  void acceptsOnlyTheSignatureOfTheSameKeyAndMessage() throws GeneralSecurityException {
    KeyPair keys = generateKeys(256);
    Signature signer = Signature.getInstance(ALGORITHM, "SunEC");
    signer.initSign(keys.getPrivate());
    signer.update(MESSAGE);
    byte[] signature = signer.sign();
    byte[] zeroSignature = {0x30, 6, 2, 1, 0, 2, 1, 0};

    assertThat(verifySignature(keys, MESSAGE, signature)).isTrue();
    assertThat(verifySignature(keys, new byte[] {1, 2, 4}, signature)).isFalse();
    assertThat(verifySignature(generateKeys(256), MESSAGE, signature)).isFalse();
    assertThat(verifySignature(keys, MESSAGE, zeroSignature)).isFalse();
    assertThat(verifySignature(keys, MESSAGE, new byte[0])).isFalse();
  }

  @Test
  void rejectsKeysOfOtherCurves() {
    assertThatThrownBy(() -> verifySignature(generateKeys(384), MESSAGE, new byte[0]))
        .isInstanceOf(InvalidKeyException.class);
  }

  private static KeyPair generateKeys(int bitCount) throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(bitCount);
    return generator.generateKeyPair();
  }

  private static boolean verifySignature(KeyPair keys, byte[] message, byte[] signature)
      throws GeneralSecurityException {
    Signature verifier = Signature.getInstance(ALGORITHM, new EcdsaProvider());
    verifier.initVerify(keys.getPublic());
    verifier.update(message);
    return verifier.verify(signature);
  }
}
