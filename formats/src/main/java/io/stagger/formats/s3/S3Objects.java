package io.stagger.formats.s3;

import io.stagger.api.StaggerException;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * The S3 operations that Stagger uses.
 *
 * <p>The region and credentials are explicit, so the SDK contacts no address but the store: in
 * particular, no instance metadata service.
 */
final class S3Objects {
  /** An object. {@code fingerprint} changes with its content. */
  record Entry(S3Location location, long size, int fingerprint) {}

  /** With the backoff below, a request outlasts an outage of about 45 s. */
  private static final int MAX_ATTEMPT_COUNT = 36;

  private final S3Client client;

  S3Objects(Map<String, String> environment) {
    client = createClient(environment);
  }

  static S3Client createClient(Map<String, String> environment) {
    String endpoint = getVariable(environment, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
    String region = getVariable(environment, "AWS_REGION", "AWS_DEFAULT_REGION");
    S3ClientBuilder builder = S3Client.builder();
    if (endpoint.matches("https?://.+")) {
      builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
    } else if (!endpoint.isEmpty() || region.isEmpty()) {
      throw StaggerException.invalidInput(
          "s3:// needs AWS_REGION, or an HTTP(S) URL in AWS_ENDPOINT_URL, in the environment"
              + " of the client and of each worker");
    }
    return builder
        .httpClientBuilder(UrlConnectionHttpClient.builder())
        .defaultsMode(DefaultsMode.STANDARD)
        .overrideConfiguration(overrides ->
            overrides
                .defaultProfileFile(ProfileFile.aggregator().build())
                .retryStrategy(createRetryStrategy()))
        .region(region.isEmpty() ? Region.US_EAST_1 : Region.of(region))
        .credentialsProvider(createCredentials(environment))
        // Many S3-compatible servers reject the SDK's optional checksum trailers.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .build();
  }

  /**
   * The SDK's default fails within a second, and its circuit breaker ends retries during an outage.
   */
  private static RetryStrategy createRetryStrategy() {
    BackoffStrategy backoff =
        BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(50), Duration.ofSeconds(2));
    return AwsRetryStrategy.standardRetryStrategy().toBuilder()
        .maxAttempts(MAX_ATTEMPT_COUNT)
        .backoffStrategy(backoff)
        .throttlingBackoffStrategy(backoff)
        .circuitBreakerEnabled(false)
        // A truncated listing arrives as the cause of an XML parse error.
        .retryOnRootCauseInstanceOf(IOException.class)
        .build();
  }

  /** Returns the first value of {@code names} that is not blank, or an empty string. */
  private static String getVariable(Map<String, String> environment, String... names) {
    return Stream.of(names)
        .map(name -> environment.getOrDefault(name, "").strip())
        .filter(value -> !value.isEmpty())
        .findFirst()
        .orElse("");
  }

  private static AwsCredentialsProvider createCredentials(Map<String, String> environment) {
    String keyId = getVariable(environment, "AWS_ACCESS_KEY_ID");
    String secret = getVariable(environment, "AWS_SECRET_ACCESS_KEY");
    String token = getVariable(environment, "AWS_SESSION_TOKEN");
    if (keyId.isEmpty() != secret.isEmpty()) {
      throw StaggerException.invalidInput(
          "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither for anonymous requests");
    }
    if (keyId.isEmpty()) {
      return AnonymousCredentialsProvider.create();
    }
    return StaticCredentialsProvider.create(
        token.isEmpty()
            ? AwsBasicCredentials.create(keyId, secret)
            : AwsSessionCredentials.create(keyId, secret, token));
  }

  /** Returns the object with exactly the key of {@code location}. */
  Optional<Entry> findObject(S3Location location) throws IOException {
    return findFirst(location.bucket(), location.key())
        .filter(entry -> entry.location().equals(location));
  }

  boolean hasObjectsBelow(S3Location directory) throws IOException {
    return findFirst(directory.bucket(), directory.getPrefix()).isPresent();
  }

  private Optional<Entry> findFirst(String bucket, String prefix) throws IOException {
    return translateErrors(() ->
        client
            .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(prefix).maxKeys(1))
            .contents()
            .stream()
            .findFirst()
            .map(object -> createEntry(bucket, object)));
  }

  /** Lists the objects at any depth, without the markers of directories. */
  List<Entry> listObjectsBelow(S3Location directory) throws IOException {
    return translateErrors(() ->
        client
            .listObjectsV2Paginator(
                request -> request.bucket(directory.bucket()).prefix(directory.getPrefix()))
            .contents()
            .stream()
            .filter(object -> !object.key().endsWith("/"))
            .map(object -> createEntry(directory.bucket(), object))
            .toList());
  }

  private static Entry createEntry(String bucket, S3Object object) {
    return new Entry(
        new S3Location(bucket, object.key()), object.size(), computeFingerprint(object.eTag()));
  }

  private static int computeFingerprint(String entityTag) {
    return entityTag.replace("\"", "").hashCode();
  }

  /** Reads the non-empty range from {@code start} inclusive to {@code end} exclusive. */
  ByteBuffer readRange(Entry object, long start, long end) throws IOException {
    S3Location location = object.location();
    ResponseBytes<GetObjectResponse> response =
        translateErrors(() ->
            client.getObjectAsBytes(request ->
                request
                    .bucket(location.bucket())
                    .key(location.key())
                    .range("bytes=" + start + "-" + (end - 1))));
    if (computeFingerprint(response.response().eTag()) != object.fingerprint()
        || response.asByteBuffer().remaining() != end - start) {
      throw new IOException("the object changed during the import");
    }
    return response.asByteBuffer();
  }

  void putObject(S3Location location, Path content) throws IOException {
    long size = Files.size(content);
    if (size > S3MultipartUpload.PART_BYTES) {
      translateErrors(() -> new S3MultipartUpload(client, location, size).uploadFile(content));
      return;
    }
    translateErrors(() ->
        client.putObject(
            request -> request.bucket(location.bucket()).key(location.key()), content));
  }

  void putEmptyObject(S3Location location) throws IOException {
    translateErrors(() ->
        client.putObject(
            request -> request.bucket(location.bucket()).key(location.key()), RequestBody.empty()));
  }

  void copyObject(S3Location source, S3Location target) throws IOException {
    long size =
        translateErrors(() ->
                client.headObject(request -> request.bucket(source.bucket()).key(source.key())))
            .contentLength();
    if (size > S3MultipartUpload.PART_BYTES) {
      translateErrors(() -> new S3MultipartUpload(client, target, size).copyObject(source));
      return;
    }
    translateErrors(() ->
        client.copyObject(request ->
            request
                .sourceBucket(source.bucket())
                .sourceKey(source.key())
                .destinationBucket(target.bucket())
                .destinationKey(target.key())));
  }

  void deleteObject(S3Location location) throws IOException {
    translateErrors(() ->
        client.deleteObject(request -> request.bucket(location.bucket()).key(location.key())));
  }

  private interface Request<T> {
    T send() throws IOException;
  }

  private static <T> T translateErrors(Request<T> request) throws IOException {
    try {
      return request.send();
    } catch (SdkException e) {
      if (e instanceof S3Exception failure && failure.statusCode() == HttpStatusCode.FORBIDDEN) {
        throw (IOException) new AccessDeniedException(null, null, e.getMessage()).initCause(e);
      }
      throw new IOException(e.getMessage(), e);
    }
  }
}
