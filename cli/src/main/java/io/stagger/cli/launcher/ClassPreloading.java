package io.stagger.cli.launcher;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import io.stagger.client.model.ClusterStatus;
import io.stagger.client.model.ExportSubmission;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.JobSubmission;
import io.stagger.client.model.Json;
import io.stagger.transport.proto.JobSpec;
import java.lang.invoke.MethodHandles;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;

/**
 * Initializes, on spare cores, the libraries that a starting process would otherwise initialize one
 * after another. journal/process-launch.md has the gain.
 */
public final class ClassPreloading {
  private static final int MIN_CORE_COUNT = 4;

  private ClassPreloading() {}

  /** Prepares the JSON codecs and the exit. Uses no security provider. */
  public static void preloadCommand() {
    startTask(
        Executors.callable(() ->
            Json.preloadCodecs(
                ClusterStatus.class,
                JobSubmission.class,
                ExportSubmission.class,
                JobStatus.class)));

    startTask(() -> MethodHandles.lookup().ensureInitialized(SystemCalls.class));
  }

  /** Prepares the nodes of a cluster in this process. */
  public static void preloadCluster() {
    startTask(OpenSsl::isAvailable);
    startTask(Epoll::isAvailable);
    startTask(() -> SSLContext.getInstance("TLSv1.3"));
    startTask(() -> ByteBufAllocator.DEFAULT.directBuffer().release());
    startTask(
        () -> JobSpec.parseFrom(JobSpec.newBuilder().putTuning("", "").build().toByteArray()));
  }

  /** Prepares a client's first TLS handshake. */
  public static void preloadHandshake() {
    startTask(EcdsaProvider::multiplyGenerator);
    startTask(() -> SSLContext.getInstance("TLSv1.3"));
    startTask(() -> KeyPairGenerator.getInstance("X25519").generateKeyPair());
  }

  /** Initializes what a command needs after {@code job} has ended, while it waits for that. */
  public static void preloadCommandEnd(JobStatus job) {
    startThread(() -> {
      Json.formatIndented(job);
      return MethodHandles.lookup().ensureInitialized(SystemCalls.class);
    });
  }

  static void preloadNode() {
    preloadCluster();
    startTask(ClassPreloading::verifySignature);
  }

  private static boolean verifySignature() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    Signature signature = Signature.getInstance("SHA256withECDSA");
    signature.initSign(keys.getPrivate());
    byte[] signed = signature.sign();
    signature.initVerify(keys.getPublic());
    return signature.verify(signed);
  }

  /** Runs {@code task} for its side effects on class initialization, if there are spare cores. */
  public static void startTask(Callable<?> task) {
    if (Runtime.getRuntime().availableProcessors() >= MIN_CORE_COUNT) {
      startThread(task);
    }
  }

  // A failure is not reported here, because the first real use of the library repeats it.
  private static void startThread(Callable<?> task) {
    Thread.ofPlatform().daemon().name("preload").start(new FutureTask<>(task));
  }
}
