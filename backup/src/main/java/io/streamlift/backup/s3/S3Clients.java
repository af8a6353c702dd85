package io.streamlift.backup.s3;

import java.time.Duration;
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
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Configures the SDK. Each setting that is left out makes it look at the environment, at files in the home directory, or at a cloud's
 * metadata address. So all are given, also where they repeat its default. Retries are left to {@link Retries}.
 */
public final class S3Clients {
    /** For how long a server may neither send nor take a byte. */
    static final Duration SILENCE_LIMIT = Duration.ofSeconds(30);

    /** This ends a request that only trickles. It lets each upload be as slow as 30 KB/s. */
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
                .overrideConfiguration(client ->
                        client.retryStrategy(DefaultRetryStrategy.doNotRetry()).apiCallAttemptTimeout(ATTEMPT_LIMIT))
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .connectionTimeout(Duration.ofSeconds(5))
                        .socketTimeout(SILENCE_LIMIT)
                        .proxyConfiguration(ProxyConfiguration.builder()
                                .useEnvironmentVariablesValues(false)
                                .build()))
                .build();
    }
}
