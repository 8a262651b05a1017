package io.stagger.client.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A coordinator's proof that it has the API token. It replaces the TLS certificate on loopback,
 * where another user's process could listen on the port of a stopped coordinator.
 *
 * @param serverNonce random for each coordinator process
 */
public record ServerProof(String id, String serverNonce, String signature) {
  public static final String PATH = "/v1/proof";
  private static final String ALGORITHM = "HmacSHA256";

  public static ServerProof create(
      String token, String id, String serverNonce, String clientNonce) {
    return new ServerProof(
        id, serverNonce, signLines(token, "server", id, serverNonce, clientNonce));
  }

  /** Returns a bearer token that only the process with {@code serverNonce} accepts. */
  public static String deriveProcessToken(String token, String serverNonce) {
    return signLines(token, "client", serverNonce);
  }

  public boolean isValid(String token, String expectedId, String clientNonce) {
    return MessageDigest.isEqual(
        String.valueOf(signature).getBytes(UTF_8),
        create(token, expectedId, serverNonce, clientNonce).signature.getBytes(UTF_8));
  }

  private static String signLines(String token, String... lines) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(token.getBytes(UTF_8), ALGORITHM));
      return Base64.getEncoder()
          .encodeToString(mac.doFinal(String.join("\n", lines).getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
