package io.docfed.objectstorage;

import com.google.common.base.Strings;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Builds a client that contacts only the operator's endpoint. The SDK's default chains for the
 * region and the credentials, and its automatic defaults mode, would query the instance metadata
 * service, so none of them is used.
 */
final class S3Clients {
  private static final int MAX_ATTEMPT_COUNT = 8;

  private final StorageSettings settings;
  private final ProfileFile profiles;
  private final UnaryOperator<@Nullable String> environment;
  private final String profileName;

  S3Clients(
      StorageSettings settings, ProfileFile profiles, UnaryOperator<@Nullable String> environment) {
    this.settings = settings;
    this.profiles = profiles;
    this.environment = environment;
    profileName = findValue(settings.s3Profile(), "AWS_PROFILE").orElse("default");
  }

  S3Client createClient() throws IOException {
    URI endpoint = resolveEndpoint();
    return S3Client.builder()
        .endpointOverride(endpoint)
        .region(
            Region.of(
                findValue(settings.s3Region(), "AWS_REGION", "AWS_DEFAULT_REGION")
                    .or(() -> findProfileProperty("region"))
                    .orElse("us-east-1")))
        .credentialsProvider(createCredentials())
        .defaultsMode(DefaultsMode.LEGACY)
        .forcePathStyle(true)
        .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
        // Uploads carry Content-MD5, which more servers verify than the newer checksums.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .httpClientBuilder(Apache5HttpClient.builder().socketTimeout(Duration.ofSeconds(30)))
        .overrideConfiguration(
            options ->
                options
                    .defaultProfileFile(profiles)
                    .defaultProfileName(profileName)
                    .retryStrategy(
                        AwsRetryStrategy.standardRetryStrategy().toBuilder()
                            .maxAttempts(MAX_ATTEMPT_COUNT)
                            .circuitBreakerEnabled(false)
                            .build()))
        .build();
  }

  URI resolveEndpoint() throws IOException {
    String text =
        findValue(settings.s3Endpoint(), "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
            .or(() -> findProfileProperty("endpoint_url"))
            .orElseThrow(
                () ->
                    new IOException(
                        settings.location()
                            + " needs an endpoint, such as https://s3.eu-west-1.amazonaws.com: set the S3 endpoint option, AWS_ENDPOINT_URL, or the profile's endpoint_url"));
    try {
      URI endpoint = new URI(text);
      if (endpoint.getHost() != null && text.matches("https?://.*")) {
        return endpoint;
      }
    } catch (URISyntaxException _) {
      // Reported below.
    }
    throw new IOException("the S3 endpoint is " + text + ", expected an http or https URL");
  }

  private AwsCredentialsProvider createCredentials() throws IOException {
    if (settings.s3Profile() == null && findValue(null, "AWS_ACCESS_KEY_ID").isPresent()) {
      return EnvironmentVariableCredentialsProvider.create();
    }
    if (findProfileProperty("aws_access_key_id")
        .or(() -> findProfileProperty("credential_process"))
        .isEmpty()) {
      throw new IOException(
          "%s needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give the AWS profile %s an access key or a credential_process"
              .formatted(settings.location(), profileName));
    }
    return ProfileCredentialsProvider.builder()
        .profileFile(profiles)
        .profileName(profileName)
        .build();
  }

  private Optional<String> findValue(@Nullable String explicit, String... variableNames) {
    return Optional.ofNullable(explicit)
        .or(
            () ->
                Stream.of(variableNames)
                    .map(name -> Strings.nullToEmpty(environment.apply(name)))
                    .filter(value -> !value.isEmpty())
                    .findFirst());
  }

  private Optional<String> findProfileProperty(String name) {
    return profiles.profile(profileName).flatMap(profile -> profile.property(name));
  }
}
