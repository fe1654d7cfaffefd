package com.saltmarsh.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.http.Router;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the web console's static files. They hold no data and need no token: the page sends its user's token to the API. */
public final class ConsoleRoutes {
    public static final String PATH = "/console/";

    private static final String INDEX_FILE = "index.html";
    private static final String PREVIEW_FILE = "preview.html";
    private static final Pattern FILE_NAME = Pattern.compile("[\\w-]++(?:\\.([\\w-]++))++");
    private static final Pattern IMPORT_MAP =
            Pattern.compile("<script type=\"importmap\">(.*?)</script>", Pattern.DOTALL);
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "mjs", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "md", "text/markdown; charset=utf-8",
            "svg", "image/svg+xml");

    private static final String BASE_POLICY = "default-src 'none'; base-uri 'none'; form-action 'none'; ";
    /** An import map must be inline, so its hash is listed. Bootstrap's form controls have data: images. */
    private static final String INDEX_POLICY = BASE_POLICY
            + "script-src 'self' 'sha256-%s'; style-src 'self'; img-src 'self' data:; connect-src 'self'; frame-src 'self'; "
            + "frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types dompurify";
    /** The frame for advertisers' markup. It shares the console's origin only so that the console can fill it. */
    private static final String PREVIEW_POLICY =
            BASE_POLICY + "style-src 'unsafe-inline'; img-src data:; frame-ancestors 'self'; sandbox allow-same-origin";

    private ConsoleRoutes() {}

    public static void addRoutes(Router router) {
        router.addPublicRoute("/console", exchange -> {
            exchange.setHeader("Location", "console/");
            exchange.sendResponse(308, "text/plain", new byte[0]);
        });
        router.addPublicRoute(PATH, exchange -> sendFile(exchange, "", INDEX_FILE));
        for (String directory : new String[] {"", "lib/", "manual/"}) {
            router.addPublicRoute(
                    PATH + directory + "{file}",
                    exchange -> sendFile(exchange, directory, exchange.getPathParameter("file")));
        }
    }

    private static void sendFile(HttpExchange exchange, String directory, String name) throws IOException {
        Matcher fileName = FILE_NAME.matcher(name);
        String contentType = fileName.matches() ? CONTENT_TYPES.get(fileName.group(1)) : null;
        try (InputStream input =
                contentType == null ? null : ConsoleRoutes.class.getResourceAsStream(PATH + directory + name)) {
            if (contentType == null || input == null) {
                throw new HttpProblem(404, "the console has no file with path=" + exchange.getRawPath());
            }
            byte[] content = input.readAllBytes();
            exchange.setHeader(
                    "Content-Security-Policy",
                    switch (name) {
                        case INDEX_FILE -> INDEX_POLICY.formatted(hashImportMap(content));
                        case PREVIEW_FILE -> PREVIEW_POLICY;
                        default -> BASE_POLICY + "frame-ancestors 'none'";
                    });
            exchange.setHeader("X-Content-Type-Options", "nosniff");
            exchange.setHeader("X-DNS-Prefetch-Control", "off");
            exchange.setHeader("Referrer-Policy", "no-referrer");
            // Modules of two releases must not mix after an upgrade.
            exchange.setHeader("Cache-Control", "no-cache");
            exchange.sendResponse(200, contentType, content);
        }
    }

    private static String hashImportMap(byte[] page) {
        String importMap = IMPORT_MAP
                .matcher(new String(page, UTF_8))
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
        try {
            return Base64.getEncoder()
                    .encodeToString(MessageDigest.getInstance("SHA-256").digest(importMap.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every JDK has SHA-256", exception);
        }
    }
}
