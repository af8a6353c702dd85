package io.streamlift.backup.s3;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.urlconnection.ProxyConfiguration;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.DefaultRetryStrategy;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Configures the SDK. Each setting that is left out makes it look at the environment, at files in the home directory, or at a cloud's
 * metadata address. So all are given, also where they repeat its default.
 */
public final class S3Clients {
    /** With these pauses a call outlasts an outage of about half a minute. */
    private static final int MAX_ATTEMPTS = 12;

    private static final BackoffStrategy PAUSES =
            BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(100), Duration.ofSeconds(10));

    /** Only this ends an upload that has stalled. It lets each of them be as slow as 30 KB/s. */
    private static final Duration ATTEMPT_LIMIT = Duration.ofMinutes(5);

    private S3Clients() {}

    public static S3Client connect(S3Access access) {
        // The SDK parses the files in the home directory even if it is given other profiles, unless their paths name no
        // file.
        System.setProperty("aws.configFile", "/dev/null");
        System.setProperty("aws.sharedCredentialsFile", "/dev/null");
        AwsCredentials keys = access.sessionToken() == null
                ? AwsBasicCredentials.create(access.keyId(), access.secret())
                : AwsSessionCredentials.create(access.keyId(), access.secret(), access.sessionToken());
        return S3Client.builder()
                .endpointOverride(access.endpoint())
                .region(Region.of(access.region()))
                .credentialsProvider(StaticCredentialsProvider.create(keys))
                .defaultsMode(DefaultsMode.STANDARD)
                .dualstackEnabled(false)
                .fipsEnabled(false)
                .useArnRegion(false)
                .disableS3ExpressSessionAuth(true)
                .forcePathStyle(true)
                // Many other servers know neither the newer checksums nor the chunks that carry them.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false).expectContinueEnabled(false))
                .overrideConfiguration(client -> client.retryStrategy(retries()).apiCallAttemptTimeout(ATTEMPT_LIMIT))
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .connectionTimeout(Duration.ofSeconds(5))
                        .socketTimeout(Duration.ofSeconds(30))
                        .proxyConfiguration(ProxyConfiguration.builder()
                                .useEnvironmentVariablesValues(false)
                                .build()))
                .build();
    }

    /** The SDK's own strategies give up within a second or two. */
    private static RetryStrategy retries() {
        return DefaultRetryStrategy.standardStrategyBuilder()
                .maxAttempts(MAX_ATTEMPTS)
                .backoffStrategy(PAUSES)
                .circuitBreakerEnabled(false)
                .retryOnException(S3Clients::mayPass)
                .build();
    }

    /** Amazon answers 409 to one of two conditional puts that meet, and 400 to an upload that was slow or was damaged on its way. */
    private static boolean mayPass(Throwable failure) {
        return !(failure instanceof S3Exception answer)
                || List.of(408, 409, 429, 500, 502, 503, 504).contains(answer.statusCode())
                || Arrays.asList("RequestTimeout", "BadDigest", "IncompleteBody")
                        .contains(answer.awsErrorDetails().errorCode());
    }
}
