package com.saltmarsh.http;

import com.saltmarsh.security.RecoverySecret;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenStore;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Maps a method and a path to a handler. All routes are added before the server starts; the first match wins. */
public final class Router {
    private static final int DEFAULT_MAX_BODY_BYTES = 1 << 20;

    /**
     * One endpoint.
     *
     * @param pathTemplate a path in which a segment may start with a {@code {parameter}}, as in {@code /a/{id}:verb}
     * @param scope what the bearer token must allow, or null for an endpoint without authentication
     */
    public record Route(
            String method,
            String pathTemplate,
            List<String> queryParameterNames,
            @Nullable Scope scope,
            int maxBodyBytes,
            HttpHandler handler) {}

    private final List<Route> routes = new ArrayList<>();

    /** {@code uriTemplate} is a path template, followed by any query parameters as in RFC 6570: {@code /a{?b,c}}. */
    public Router addRoute(String method, String uriTemplate, Scope scope, HttpHandler handler) {
        return addRoute(method, uriTemplate, scope, DEFAULT_MAX_BODY_BYTES, handler);
    }

    public Router addRoute(String method, String uriTemplate, Scope scope, int maxBodyBytes, HttpHandler handler) {
        String[] parts = uriTemplate.split("\\{\\?", 2);
        List<String> queryParameterNames = parts.length == 1 ? List.of() : List.of(parts[1].split("[,}]"));
        routes.add(new Route(method, parts[0], queryParameterNames, scope, maxBodyBytes, handler));
        return this;
    }

    /** Adds a GET endpoint that needs no token. */
    public Router addPublicRoute(String pathTemplate, HttpHandler handler) {
        routes.add(new Route("GET", pathTemplate, List.of(), null, 0, handler));
        return this;
    }

    public List<Route> getRoutes() {
        return List.copyOf(routes);
    }

    /** Returns the route of an authorized request, or throws the problem that refuses it. */
    Route selectRoute(HttpExchange exchange, TokenStore tokens) {
        String method = exchange.getMethod().equals("HEAD") ? "GET" : exchange.getMethod();
        List<String> allowedMethods = new ArrayList<>();
        for (Route route : routes) {
            Map<String, String> pathParameters = matchPath(route.pathTemplate(), exchange.getRawPath());
            if (pathParameters == null) {
                continue;
            }
            if (route.method().equals(method)) {
                exchange.setPathParameters(pathParameters);
                if (route.scope() != null) {
                    authorizeRequest(exchange, route.scope(), tokens);
                    requireKnownParameters(exchange, route.queryParameterNames());
                }
                return route;
            }
            allowedMethods.add(route.method());
        }
        if (allowedMethods.isEmpty()) {
            throw new HttpProblem(404, "no endpoint has path=" + exchange.getRawPath());
        }
        exchange.setHeader("Allow", String.join(", ", allowedMethods));
        throw new HttpProblem(405, "method=%s must be one of %s".formatted(method, allowedMethods));
    }

    static void authorizeRequest(HttpExchange exchange, Scope scope, TokenStore tokens) {
        boolean isConfirmed = tokens.isConfirmed(System.nanoTime());
        Token token = tokens.authenticate(exchange.getHeader("Authorization"));
        if (!isConfirmed && (token == null || !token.name().equals(RecoverySecret.TOKEN_NAME))) {
            throw new HttpProblem(
                    503,
                    "%s; 'saltmarsh wallet status --replicas' needs no token, and a replica accepts the file %s of its data directory as one"
                            .formatted(TokenStore.NOT_CONFIRMED_ERROR, RecoverySecret.FILE_NAME));
        }
        if (token == null || token.scope() == Scope.BID) {
            exchange.setHeader("WWW-Authenticate", "Bearer");
            throw new HttpProblem(401, "header Authorization must be 'Bearer TOKEN' with an admin or read-only token");
        }
        if (!token.scope().includes(scope)) {
            throw new HttpProblem(
                    403,
                    "token name=%s has scope=%s, and this call needs scope=%s"
                            .formatted(token.name(), token.scope().getLabel(), scope.getLabel()));
        }
        exchange.setToken(token.name(), token.scope());
    }

    /** A misspelled {@code dry_run} would otherwise apply a change, and a misspelled filter return everything. */
    private static void requireKnownParameters(HttpExchange exchange, List<String> knownNames) {
        for (String name : exchange.getQueryParameters().keySet()) {
            if (!knownNames.contains(name)) {
                throw new HttpProblem(
                        400,
                        "query parameter %s is unknown; this endpoint has %s"
                                .formatted(name, knownNames.isEmpty() ? "none" : knownNames));
            }
        }
    }

    private static @Nullable Map<String, String> matchPath(String pathTemplate, String rawPath) {
        String[] templateSegments = pathTemplate.split("/", -1);
        String[] pathSegments = rawPath.split("/", -1);
        if (templateSegments.length != pathSegments.length) {
            return null;
        }
        Map<String, String> parameters = new HashMap<>();
        for (int index = 0; index < pathSegments.length; index++) {
            String template = templateSegments[index];
            String segment = new QueryStringDecoder(pathSegments[index]).path();
            int parameterEnd = template.indexOf('}');
            String literal = template.substring(parameterEnd + 1);
            int valueLength = segment.length() - literal.length();
            if (!segment.endsWith(literal) || (parameterEnd < 0) != (valueLength == 0)) {
                return null;
            }
            if (parameterEnd >= 0) {
                parameters.put(template.substring(1, parameterEnd), segment.substring(0, valueLength));
            }
        }
        return parameters;
    }
}
