package io.streamlift.cli.backup;

import io.streamlift.backup.format.BackupDirectory;
import io.streamlift.backup.s3.S3Access;
import io.streamlift.backup.s3.S3Address;
import io.streamlift.backup.s3.S3Bucket;
import io.streamlift.cli.session.LocalPath;
import io.streamlift.cli.session.Output;
import io.streamlift.storage.table.Zstd;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Gives a command the place of its backup: a directory, or a path in a bucket. */
final class Location {
    /** The region that servers without regions expect. */
    private static final String USUAL_REGION = "us-east-1";

    private static final Pattern ENDPOINT =
            Pattern.compile("https?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+])(:[0-9]{1,5})?/?");

    private @Nullable Path directory;
    private @Nullable S3Address address;

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            description =
                    "The bucket's server, such as https://s3.eu-west-1.amazonaws.com. Default: endpoint_url in the file.")
    @Nullable
    String endpoint;

    @Option(
            names = "--s3-region",
            paramLabel = "NAME",
            description = "The bucket's region. Default: region in the file, or else us-east-1.")
    @Nullable
    String region;

    @Option(
            names = "--s3-credentials",
            paramLabel = "FILE",
            description = "Has the access key and the secret key, as in ~/.aws/credentials.")
    @Nullable
    Path credentials;

    @Option(
            names = "--s3-profile",
            paramLabel = "NAME",
            description = "The section of that file. Default: its only one, or [default].")
    @Nullable
    String profile;

    @Parameters(index = "0", paramLabel = "PATH", description = "The backup's directory, or s3://BUCKET/PATH.")
    void setPath(String text) {
        if (text.startsWith(S3Address.SCHEME)) {
            address = S3Address.parse(text);
        } else {
            directory = new LocalPath().convert(text);
        }
    }

    Optional<Path> directory() {
        return Optional.ofNullable(directory);
    }

    /** Loads the installation's Zstandard library first, or that would be unpacked into a temporary directory that may be noexec. */
    BackupDirectory open(Output output) {
        Zstd.load();
        if (address != null) {
            return new BackupDirectory(S3Bucket.storeAt(address, access(), output::warn));
        }
        if (Stream.of(endpoint, region, credentials, profile).anyMatch(Objects::nonNull)) {
            throw new IllegalArgumentException(
                    directory + " is a local directory, but the options are for a bucket; write s3://BUCKET/PATH");
        }
        return new BackupDirectory(directory().orElseThrow());
    }

    private S3Access access() {
        if (credentials == null) {
            throw new IllegalArgumentException(
                    "a backup in a bucket needs --s3-credentials FILE and --s3-endpoint URL; keys are taken from nowhere else");
        }
        CredentialsFile file = CredentialsFile.read(credentials, profile);
        String server = Optional.ofNullable(endpoint)
                .or(file::endpoint)
                .orElseThrow(() -> new IllegalArgumentException(
                        "a backup in a bucket needs --s3-endpoint, such as https://s3.eu-west-1.amazonaws.com"));
        if (!ENDPOINT.matcher(server).matches()) {
            throw new IllegalArgumentException(
                    "the endpoint must be https://HOST or http://HOST, perhaps with a port, and with no bucket, path or keys");
        }
        return new S3Access(
                URI.create(server),
                Optional.ofNullable(region).or(file::region).orElse(USUAL_REGION),
                file.keyId(),
                file.secret(),
                file.sessionToken().orElse(null));
    }
}
