package com.saltmarsh.receipt.archive;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import com.github.davidmoten.aws.lw.client.internal.Clock;
import com.github.davidmoten.aws.lw.client.internal.auth.AwsSignatureVersion4;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.saltmarsh.receipt.archive.S3Retries.TemporaryFailure;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Keeps objects in an S3 bucket. It contacts only the given endpoint, and takes credentials only from the given file. */
public final class S3ObjectStore implements ObjectStore {
    private static final Pattern URL = Pattern.compile("(https?://[^/?#@\\s]+/[\\w.-]+)((?:/[\\w.-]+)*)/?");
    private static final Pattern ERROR_FIELD = Pattern.compile("<(?:Code|Message)>([^<]*)<");
    private static final int MAX_ERROR_BYTES = 4096;
    private static final int TIMEOUT_SECONDS = 5;
    private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_UPLOAD_RESPONSE_BYTES = 64 << 10;
    /** Keeps a response below 128 KiB, because larger arrays stall a gateway. */
    private static final int PAGE_SIZE = 200;

    private final String bucketUrl;
    /** Empty, or ends with a slash. */
    private final String keyPrefix;

    private final String region;
    private final S3Credentials credentialSource;
    private final Duration uploadTimeout;

    /** Checks the arguments without contacting the server. {@code url} has the form {@code https://HOST/BUCKET/PREFIX}. */
    public S3ObjectStore(String url, String region, S3Credentials credentialSource) throws IOException {
        this(url, region, credentialSource, UPLOAD_TIMEOUT);
    }

    S3ObjectStore(String url, String region, S3Credentials credentialSource, Duration uploadTimeout)
            throws IOException {
        Matcher parts = URL.matcher(url);
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "the archive URL must have the form https://HOST[:PORT]/BUCKET[/PREFIX], such as https://s3.us-east-1.amazonaws.com/receipts/production, with only letters, digits and ._- in the prefix");
        }
        // The signature covers the Host header, in which clients omit a default port.
        bucketUrl =
                parts.group(1).replaceFirst("^(https://[^/]+):443/", "$1/").replaceFirst("^(http://[^/]+):80/", "$1/");
        if (URI.create(bucketUrl).getHost() == null) {
            throw new IllegalArgumentException(
                    "the archive URL=%s needs a valid host and port; a host name has only letters, digits, hyphens and dots"
                            .formatted(url));
        }
        this.uploadTimeout = uploadTimeout;
        keyPrefix = (parts.group(2) + "/").substring(1);
        this.region = region;
        this.credentialSource = credentialSource;
        credentialSource.readCredentials();
    }

    @Override
    public void putObject(String directory, String name, Path source) throws IOException {
        URI uri = URI.create(bucketUrl + "/" + formatKey(directory, name));
        String contentHash = computeSha256(source);
        S3Retries.runWithRetries(() -> sendUpload(uri, source, contentHash)).close();
    }

    /** The library sends only byte arrays, so it only signs this request, and the JDK streams the file. */
    private InputStream sendUpload(URI uri, Path source, String contentHash) throws IOException {
        Credentials credentials = credentialSource.readCredentials();
        Map<String, String> headers = new HashMap<>(Map.of("x-amz-content-sha256", contentHash));
        credentials.sessionToken().ifPresent(token -> headers.put("x-amz-security-token", token));
        // This also adds the date and the host to the headers.
        String authorization = AwsSignatureVersion4.computeSignatureForAuthorizationHeader(
                uri.toURL(),
                "PUT",
                "s3",
                region,
                Clock.DEFAULT,
                headers,
                Map.of(),
                contentHash,
                credentials.accessKey(),
                credentials.secretKey());
        headers.remove("Host");
        HttpRequest.Builder request = HttpRequest.newBuilder(uri)
                .header("Authorization", authorization)
                .PUT(HttpRequest.BodyPublishers.ofFile(source));
        headers.forEach(request::header);
        HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        try {
            // A request's own timeout ends with the response's headers.
            HttpResponse<byte[]> response = client.sendAsync(
                            request.build(),
                            HttpResponse.BodyHandlers.limiting(
                                    HttpResponse.BodyHandlers.ofByteArray(), MAX_UPLOAD_RESPONSE_BYTES))
                    .get(uploadTimeout.toMillis(), TimeUnit.MILLISECONDS);
            return requireSuccess(response.statusCode(), new ByteArrayInputStream(response.body()));
        } catch (ExecutionException exception) {
            throw new TemporaryFailure(
                    "cannot upload to bucket=%s: %s".formatted(bucketUrl, exception.getCause()), exception);
        } catch (TimeoutException exception) {
            throw new TemporaryFailure(
                    "bucket=%s did not finish an upload within timeoutMillis=%d"
                            .formatted(bucketUrl, uploadTimeout.toMillis()),
                    exception);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the upload was interrupted");
        } finally {
            client.shutdownNow();
        }
    }

    @Override
    public InputStream openObject(String directory, String name) throws IOException {
        return S3Retries.runWithRetries(() -> sendRequest(createClient().path(formatKey(directory, name))));
    }

    @Override
    public List<String> listNames(String directory, String afterName) throws IOException {
        String prefix = formatKey(directory, "");
        long deadlineNanos = System.nanoTime() + LISTING_TIMEOUT.toNanos();
        try {
            XmlElement page = fetchPage(prefix, "start-after", prefix + afterName);
            Set<String> usedTokens = new HashSet<>();
            // Only IsTruncated marks the end: a page that covers only delete markers has no keys.
            while (page.childrenWithName("Contents").isEmpty()
                    && !page.content("IsTruncated").equals("false")) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IOException("bucket=%s returned only empty pages of prefix=%s for timeoutMillis=%d"
                            .formatted(bucketUrl, prefix, LISTING_TIMEOUT.toMillis()));
                }
                String token = page.content("NextContinuationToken");
                if (!usedTokens.add(token)) {
                    throw createListingFailure("repeated continuation-token=" + token);
                }
                page = fetchPage(prefix, "continuation-token", token);
            }
            return readNames(page, prefix, afterName);
        } catch (RuntimeException exception) {
            throw new IOException(
                    "bucket=%s did not return an S3 object list: %s".formatted(bucketUrl, exception), exception);
        }
    }

    /** Requires ascending keys, because a caller continues after the last one, and would otherwise never reach the end. */
    private List<String> readNames(XmlElement page, String prefix, String afterName) throws IOException {
        List<String> names = new ArrayList<>();
        String previousKey = prefix + afterName;
        for (XmlElement entry : page.childrenWithName("Contents")) {
            String key = entry.content("Key");
            if (!key.startsWith(prefix) || key.compareTo(previousKey) <= 0) {
                throw createListingFailure(
                        "listed key=%s after key=%s for prefix=%s".formatted(key, previousKey, prefix));
            }
            names.add(key.substring(prefix.length()));
            previousKey = key;
        }
        return names;
    }

    private IOException createListingFailure(String observation) {
        return new IOException(
                "bucket=%s %s; the archive needs a server with ListObjectsV2, which honors start-after and lists keys in order"
                        .formatted(bucketUrl, observation));
    }

    private XmlElement fetchPage(String prefix, String cursorName, String cursor) throws IOException {
        return XmlElement.parse(S3Retries.runWithRetries(() -> sendListRequest(prefix, cursorName, cursor)));
    }

    private String sendListRequest(String prefix, String cursorName, String cursor) throws IOException {
        Request request = createClient()
                .url(bucketUrl)
                .query("list-type", "2")
                .query("max-keys", Integer.toString(PAGE_SIZE))
                .query("prefix", prefix)
                .query(cursorName, cursor);
        InputStream body = sendRequest(request);
        try (body) {
            return new String(body.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException exception) {
            throw new TemporaryFailure(
                    "cannot read a listing of bucket=%s: %s".formatted(bucketUrl, exception), exception);
        }
    }

    @Override
    public void deleteObject(String directory, String name) throws IOException {
        S3Retries.runWithRetries(() -> sendRequest(
                        createClient().path(formatKey(directory, name)).method(HttpMethod.DELETE)))
                .close();
    }

    private static String computeSha256(Path file) throws IOException {
        try (var input = new DigestInputStream(Files.newInputStream(file), MessageDigest.getInstance("SHA-256"))) {
            input.transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(input.getMessageDigest().digest());
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JDK lacks SHA-256", exception);
        }
    }

    private String formatKey(String directory, String name) {
        return keyPrefix + directory + "/" + name;
    }

    /** The library's retries are off, because they would not cover uploads. {@link S3Retries} covers every request. */
    private Client createClient() throws IOException {
        return Client.s3()
                .region(region)
                .credentials(credentialSource.readCredentials())
                .baseUrlFactory((_, _) -> bucketUrl)
                .connectTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .readTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .retryCondition(_ -> false)
                .retryException(_ -> false)
                .build();
    }

    /** Returns the body of a successful response. */
    private InputStream sendRequest(Request request) throws IOException {
        ResponseInputStream response;
        try {
            response = request.responseInputStream();
        } catch (RuntimeException exception) {
            throw new TemporaryFailure(
                    "cannot reach bucket=%s: %s".formatted(bucketUrl, exception.getMessage()), exception);
        }
        return requireSuccess(response.statusCode(), response);
    }

    private InputStream requireSuccess(int status, InputStream body) throws IOException {
        if (status / 100 == 2) {
            return body;
        }
        List<String> fields = readErrorFields(body);
        String message = "bucket=%s answered status=%d %s".formatted(bucketUrl, status, String.join(": ", fields));
        throw S3Retries.isTemporaryError(status, fields.isEmpty() ? "" : fields.getFirst())
                ? new TemporaryFailure(message, null)
                : new IOException(message);
    }

    /** Returns the code and the message of an error. Without a readable body, the status alone describes it. */
    private static List<String> readErrorFields(InputStream body) {
        try (body) {
            return ERROR_FIELD
                    .matcher(new String(body.readNBytes(MAX_ERROR_BYTES), StandardCharsets.UTF_8))
                    .results()
                    .map(field -> field.group(1))
                    .toList();
        } catch (IOException _) {
            return List.of();
        }
    }
}
