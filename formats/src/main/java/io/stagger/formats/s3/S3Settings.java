package io.stagger.formats.s3;

import io.stagger.api.StaggerException;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.client.builder.AwsClientBuilder;
import software.amazon.awssdk.awscore.client.builder.AwsSyncClientBuilder;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.auth.StsWebIdentityTokenFileCredentialsProvider;

/**
 * Creates the S3 client that a process's environment describes.
 *
 * <p>The SDK's default chains are never used. So it contacts no address but the store and its
 * proxy, unless the environment selects a credentials provider.
 */
final class S3Settings {
  private static final String PROVIDER_VARIABLE = "STAGGER_S3_CREDENTIALS";

  /** With the backoff below, a request outlasts an outage of about 45 s. */
  private static final int MAX_ATTEMPT_COUNT = 36;

  /** A throttled request then persists for about 15 minutes, in which S3 scales a prefix. */
  private static final Duration MAX_THROTTLING_DELAY = Duration.ofSeconds(45);

  /** Bounds a write to a peer that has stopped reading, which no socket timeout covers. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(5);

  /** Callers limit their own concurrency, so no request should wait for the pool. */
  private static final int MAX_CONNECTION_COUNT = 4096;

  private final Map<String, String> environment;
  private final Duration attemptTimeout;
  private final String providerName;
  private final String profileName;
  private final ProfileFile profiles;

  S3Settings(Map<String, String> environment) {
    this(environment, ATTEMPT_TIMEOUT);
  }

  S3Settings(Map<String, String> environment, Duration attemptTimeout) {
    this.environment = environment;
    this.attemptTimeout = attemptTimeout;
    Optional<String> profile = findVariable("AWS_PROFILE");
    boolean hasKeys = findVariable("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY").isPresent();
    boolean hasContainerRole =
        findVariable("AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")
            .isPresent();
    String providerWithoutKeys =
        profile.isPresent() ? "profile" : hasContainerRole ? "container" : "environment";
    providerName =
        findVariable(PROVIDER_VARIABLE).orElse(hasKeys ? "environment" : providerWithoutKeys);
    profileName = profile.orElse("default");
    ProfileFile.Aggregator files = ProfileFile.aggregator();
    if (providerName.equals("profile")) {
      readProfiles("AWS_SHARED_CREDENTIALS_FILE", "credentials", ProfileFile.Type.CREDENTIALS)
          .ifPresent(files::addFile);
      readProfiles("AWS_CONFIG_FILE", "config", ProfileFile.Type.CONFIGURATION)
          .ifPresent(files::addFile);
    }
    profiles = files.build();
  }

  S3Client createClient() {
    return configureClient(S3Client.builder(), "s3")
        .forcePathStyle(findEndpoint("s3").isPresent())
        .credentialsProvider(createCredentials())
        // Many S3-compatible servers reject the SDK's optional checksum trailers.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .build();
  }

  private <B extends AwsClientBuilder<B, C> & AwsSyncClientBuilder<B, C>, C> B configureClient(
      B builder, String service) {
    Optional<URI> endpoint = findEndpoint(service);
    String region =
        findVariable("AWS_REGION", "AWS_DEFAULT_REGION")
            .or(() -> profiles.profile(profileName).flatMap(profile -> profile.property("region")))
            .or(() -> endpoint.map(_ -> Region.US_EAST_1.id()))
            .orElseThrow(S3Settings::createEndpointError);
    endpoint.ifPresent(builder::endpointOverride);
    URI target =
        endpoint.orElseGet(
            () -> URI.create("https://%s.%s.amazonaws.com".formatted(service, region)));
    return builder
        .httpClientBuilder(
            Apache5HttpClient.builder()
                .maxConnections(MAX_CONNECTION_COUNT)
                .expectContinueEnabled(false)
                .proxyConfiguration(selectProxy(target)))
        .defaultsMode(DefaultsMode.STANDARD)
        .overrideConfiguration(overrides ->
            overrides
                .defaultProfileFile(ProfileFile.aggregator().build())
                .addExecutionInterceptor(new S3ResponseValidator())
                .apiCallAttemptTimeout(attemptTimeout)
                .retryStrategy(createRetryStrategy()))
        .region(Region.of(region));
  }

  private Optional<URI> findEndpoint(String service) {
    Optional<String> url =
        findVariable("AWS_ENDPOINT_URL_" + service.toUpperCase(Locale.ROOT), "AWS_ENDPOINT_URL")
            .or(() ->
                profiles.profile(profileName).flatMap(profile -> profile.property("endpoint_url")));
    if (url.isPresent() && !url.get().matches("https?://.+")) {
      throw createEndpointError();
    }
    return url.map(URI::create);
  }

  private static StaggerException createEndpointError() {
    return StaggerException.invalidInput(
        "s3:// needs AWS_REGION, or an HTTP(S) URL in AWS_ENDPOINT_URL, in the environment"
            + " of the client and of each worker");
  }

  /** The SDK by itself reads only {@code http_proxy}, whatever the scheme of {@code target}. */
  private ProxyConfiguration selectProxy(URI target) {
    ProxyConfiguration.Builder proxy =
        ProxyConfiguration.builder().useEnvironmentVariableValues(false);
    String name = target.getScheme() + "_proxy";
    Optional<String> url = findVariable(name, name.toUpperCase(Locale.ROOT));
    String host = "." + target.getAuthority().replaceFirst(":\\d+$", "").toLowerCase(Locale.ROOT);
    boolean isExcluded =
        Pattern.compile("[,\\s]+")
            .splitAsStream(findVariable("no_proxy", "NO_PROXY").orElse("").toLowerCase(Locale.ROOT))
            .anyMatch(
                entry -> entry.equals("*") || host.endsWith(entry.replaceFirst("^\\*?\\.?", ".")));
    if (url.isPresent() && !isExcluded) {
      URI uri = parseProxyUrl(name, url.get());
      proxy.endpoint(
          URI.create("http://" + uri.getHost() + ":" + (uri.getPort() < 0 ? 80 : uri.getPort())));
      if (uri.getUserInfo() != null) {
        String[] user = uri.getUserInfo().split(":", 2);
        proxy.username(user[0]).password(user.length > 1 ? user[1] : "");
        // The client repeats a CONNECT after a challenge, but no request that has a body.
        proxy.preemptiveBasicAuthenticationEnabled(target.getScheme().equals("http"));
      }
    }
    return proxy.build();
  }

  /** The error omits {@code url} and the parser's exception, since both may have a password. */
  private static URI parseProxyUrl(String variable, String url) {
    try {
      URI uri = new URI(url.contains("://") ? url : "http://" + url);
      // With an unescaped '/', '?' or '#' in the password, the user name would become the host.
      if (uri.getHost() != null && (uri.getUserInfo() != null || !url.contains("@"))) {
        return uri;
      }
    } catch (URISyntaxException ignored) {
      // Reported below.
    }
    throw StaggerException.invalidInput(
        variable
            + " must be http://[USER:PASSWORD@]HOST[:PORT], with special characters of the login percent-encoded");
  }

  /**
   * The SDK's default fails within a second, and its circuit breaker ends retries during an outage.
   */
  static RetryStrategy createRetryStrategy() {
    BackoffStrategy backoff =
        BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(50), Duration.ofSeconds(2));
    return AwsRetryStrategy.standardRetryStrategy().toBuilder()
        .maxAttempts(MAX_ATTEMPT_COUNT)
        .backoffStrategy(backoff)
        // Each reader has few requests in flight, so their delays lower its rate.
        .throttlingBackoffStrategy(
            BackoffStrategy.exponentialDelayHalfJitter(
                Duration.ofMillis(200), MAX_THROTTLING_DELAY))
        .treatAsThrottling(S3Settings::isThrottling)
        .circuitBreakerEnabled(false)
        // A truncated listing arrives as the cause of an XML parse error.
        .retryOnRootCauseInstanceOf(IOException.class)
        // The SDK parses a truncated Last-Modified header before S3ResponseValidator sees it.
        .retryOnExceptionOrCauseInstanceOf(DateTimeException.class)
        .retryOnExceptionOrCauseInstanceOf(RetryableException.class)
        .build();
  }

  /** The response to a HEAD request has no error code, so its status must decide. */
  static boolean isThrottling(Throwable failure) {
    return failure instanceof S3Exception response
        && (response.isThrottlingException()
            || response.statusCode() == HttpStatusCode.SERVICE_UNAVAILABLE);
  }

  private AwsCredentialsProvider createCredentials() {
    return switch (providerName) {
      case "environment" -> createStaticCredentials();
      case "profile" ->
          ProfileCredentialsProvider.builder()
              .profileFile(profiles)
              .profileName(profileName)
              .build();
      case "web-identity" ->
          StsWebIdentityTokenFileCredentialsProvider.builder()
              .roleArn(getRequiredVariable("AWS_ROLE_ARN"))
              .webIdentityTokenFile(Path.of(getRequiredVariable("AWS_WEB_IDENTITY_TOKEN_FILE")))
              .roleSessionName(findVariable("AWS_ROLE_SESSION_NAME").orElse("stagger"))
              .stsClient(
                  configureClient(StsClient.builder(), "sts")
                      .credentialsProvider(AnonymousCredentialsProvider.create())
                      .build())
              .build();
      case "container" -> ContainerCredentialsProvider.builder().build();
      case "instance" ->
          InstanceProfileCredentialsProvider.builder()
              .profileFile(profiles)
              .endpoint(findVariable("AWS_EC2_METADATA_SERVICE_ENDPOINT").orElse(null))
              .build();
      default ->
          throw StaggerException.invalidInput(
              "%s must be environment, profile, web-identity, container or instance, but is '%s'"
                  .formatted(PROVIDER_VARIABLE, providerName));
    };
  }

  private AwsCredentialsProvider createStaticCredentials() {
    Optional<String> keyId = findVariable("AWS_ACCESS_KEY_ID");
    Optional<String> secret = findVariable("AWS_SECRET_ACCESS_KEY");
    if (keyId.isEmpty() != secret.isEmpty()) {
      throw StaggerException.invalidInput(
          "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither for anonymous requests");
    }
    if (keyId.isEmpty()) {
      return AnonymousCredentialsProvider.create();
    }
    Optional<String> token = findVariable("AWS_SESSION_TOKEN");
    return StaticCredentialsProvider.create(
        token.isEmpty()
            ? AwsBasicCredentials.create(keyId.get(), secret.get())
            : AwsSessionCredentials.create(keyId.get(), secret.get(), token.get()));
  }

  private Optional<ProfileFile> readProfiles(
      String variable, String defaultName, ProfileFile.Type type) {
    Path file =
        findVariable(variable)
            .map(Path::of)
            .orElseGet(() -> Path.of(System.getProperty("user.home"), ".aws", defaultName));
    return Files.exists(file)
        ? Optional.of(ProfileFile.builder().content(file).type(type).build())
        : Optional.empty();
  }

  private String getRequiredVariable(String name) {
    return findVariable(name)
        .orElseThrow(() ->
            StaggerException.invalidInput(
                "%s=%s needs %s".formatted(PROVIDER_VARIABLE, providerName, name)));
  }

  /** Returns the first value of {@code names} that is not blank. */
  private Optional<String> findVariable(String... names) {
    return Stream.of(names)
        .map(name -> environment.getOrDefault(name, "").strip())
        .filter(value -> !value.isEmpty())
        .findFirst();
  }
}
