package io.streamlift.backup.s3;

import io.streamlift.backup.store.BackupStore;
import io.streamlift.backup.store.BackupStore.Entry;
import io.streamlift.backup.store.Bucket;
import io.streamlift.backup.store.BucketStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Response;
import software.amazon.awssdk.utils.Md5Utils;

/** A bucket of Amazon S3, or of a server with its API. */
public final class S3Bucket implements Bucket {
    /** As many connections as bin/streamlift lets the JDK keep open. */
    private static final int REQUESTS_AT_ONCE = 64;

    private final S3Address address;
    private final S3Access access;
    private final S3Client client;
    private final Retries retries;
    private final Semaphore room = new Semaphore(REQUESTS_AT_ONCE, true);

    private S3Bucket(S3Address address, S3Access access, Consumer<String> warnings) {
        this.address = address;
        this.access = access;
        client = S3Clients.connect(access);
        retries = new Retries(failure -> warnings.accept("Trying again, because " + describe(failure)));
    }

    /** {@code warnings} is told, on any thread, while the server keeps failing. */
    public static BackupStore storeAt(S3Address address, S3Access access, Consumer<String> warnings) {
        return new BucketStore(new S3Bucket(address, access, warnings), BucketStore.Sizes.USUAL);
    }

    @Override
    public String locate(String key) {
        return address.locate(key);
    }

    @Override
    public List<Entry> list(String prefix, boolean shallow) throws IOException {
        String whole = address.prefix() + prefix;
        List<Entry> entries = new ArrayList<>();
        String token = null;
        do {
            ListObjectsV2Request request = ListObjectsV2Request.builder()
                    .bucket(address.bucket())
                    .prefix(whole)
                    .delimiter(shallow ? "/" : null)
                    .continuationToken(token)
                    .build();
            ListObjectsV2Response page = call(() -> listPage(request));
            page.contents()
                    .forEach(object -> entries.add(new Entry(
                            object.key().substring(whole.length()), object.size(), endOf(object.lastModified()))));
            page.commonPrefixes()
                    .forEach(folder -> entries.add(
                            new Entry(folder.prefix().substring(whole.length()).replaceFirst("/$", ""), 0, 0)));
            token = Boolean.TRUE.equals(page.isTruncated())
                    ? Objects.requireNonNull(page.nextContinuationToken(), "the server lacks ListObjectsV2")
                    : null;
        } while (token != null);
        return entries;
    }

    @Override
    public byte[] get(String key) throws IOException {
        return call(() -> download(key, null));
    }

    @Override
    public byte[] get(String key, long offset, int length) throws IOException {
        return call(() ->
                unless(416, new byte[0], () -> download(key, "bytes=" + offset + "-" + (offset + length - 1))));
    }

    @Override
    public void put(String key, byte[] bytes) throws IOException {
        var _ = call(() -> upload(key, bytes, null));
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) throws IOException {
        return call(() -> unless(412, false, () -> upload(key, bytes, "*")));
    }

    @Override
    public void delete(String key) throws IOException {
        try {
            var _ = call(() -> remove(key));
        } catch (NoSuchFileException gone) {
            // Some servers say so, where Amazon's reports success.
        }
    }

    @Override
    public void close() {
        client.close();
    }

    private ListObjectsV2Response listPage(ListObjectsV2Request request) {
        ListObjectsV2Response page = client.listObjectsV2(request);
        requireOfServer(page.name() != null);
        return page;
    }

    /** A proxy may answer for the server with a page of its own, and a status of 200. */
    private static void requireOfServer(boolean isAsAServersAnswer) {
        if (!isAsAServersAnswer) {
            throw new IllegalStateException(
                    "its answer is not that of an S3 server; is this the address of a console, or a proxy's page?");
        }
    }

    private static boolean isEmpty(S3Response answer) {
        SdkHttpResponse http = answer.sdkHttpResponse();
        return http.statusCode() == 204
                || http.firstMatchingHeader("Content-Length").map("0"::equals).orElseGet(() -> !isPage(answer));
    }

    private static boolean isPage(S3Response answer) {
        return answer.sdkHttpResponse()
                .firstMatchingHeader("Content-Type")
                .filter(type -> type.startsWith("text/html"))
                .isPresent();
    }

    private boolean remove(String key) {
        requireOfServer(isEmpty(
                client.deleteObject(delete -> delete.bucket(address.bucket()).key(address.prefix() + key))));
        return true;
    }

    /** The JDK takes an answer that is cut off in its headers for one with no body. */
    private byte[] download(String key, @Nullable String range) {
        var answer = client.getObjectAsBytes(
                get -> get.bucket(address.bucket()).key(address.prefix() + key).range(range));
        requireOfServer(answer.response().eTag() != null && !isPage(answer.response()));
        byte[] bytes = answer.asByteArrayUnsafe();
        if (bytes.length < Objects.requireNonNullElse(answer.response().contentLength(), 1L)) {
            throw new IllegalStateException("its answer was cut off");
        }
        return bytes;
    }

    /** The digest has the server refuse bytes that were damaged on their way. */
    private boolean upload(String key, byte[] bytes, @Nullable String ifNoneMatch) {
        var answer = UploadWatch.run(
                bytes,
                S3Clients.SILENCE_LIMIT,
                body -> client.putObject(
                        put -> put.bucket(address.bucket())
                                .key(address.prefix() + key)
                                .ifNoneMatch(ifNoneMatch)
                                .contentMD5(Md5Utils.md5AsBase64(bytes)),
                        body));
        requireOfServer(answer.eTag() != null && isEmpty(answer));
        return true;
    }

    /** A server gives whole seconds. */
    private static long endOf(Instant second) {
        return second.toEpochMilli() + 999;
    }

    private static <T> T unless(int status, T otherwise, Supplier<T> request) {
        try {
            return request.get();
        } catch (S3Exception e) {
            if (e.statusCode() != status) {
                throw e;
            }
            return otherwise;
        }
    }

    private <T> T call(Supplier<T> request) throws IOException {
        room.acquireUninterruptibly();
        try {
            return retries.of(request);
        } catch (NoSuchKeyException e) {
            throw new NoSuchFileException(e.getMessage());
        } catch (RuntimeException e) {
            throw new IOException(describe(e), e);
        } finally {
            room.release();
        }
    }

    private String describe(RuntimeException failure) {
        return failure instanceof S3Exception refusal
                ? explain(refusal)
                : "the request to " + access.endpoint() + " failed: " + failure.getMessage();
    }

    private String explain(S3Exception refusal) {
        String code = Objects.requireNonNullElse(refusal.awsErrorDetails().errorCode(), "");
        String meaning = switch (code) {
            case "NoSuchBucket" -> "there is no bucket '" + address.bucket() + "'; create it first";
            case "InvalidAccessKeyId" -> "the server does not know the access key in --s3-credentials";
            case "SignatureDoesNotMatch" -> "the secret key in --s3-credentials is wrong";
            case "AccessDenied" -> "the key in --s3-credentials is wrong, or lacks a right on this bucket";
            case "AuthorizationHeaderMalformed", "PermanentRedirect" ->
                "the bucket may lie in another region than " + access.region()
                        + "; give its --s3-region and --s3-endpoint";
            case "NotImplemented" ->
                "the server lacks something that backups need, such as conditional puts (If-None-Match)";
            default -> "the request was refused";
        };
        return meaning + " (" + access.endpoint() + " answered " + (refusal.statusCode() + " " + code).strip()
                + Optional.ofNullable(refusal.awsErrorDetails().errorMessage())
                        .map(words -> ": " + words)
                        .orElse("") + ")";
    }
}
