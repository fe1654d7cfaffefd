package com.saltmarsh.benchmarks.compare;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One value of {@code --system}: {@code KIND[,KEY[=VALUE]...]}. benchmarks/README.md lists the keys. */
final class SystemSpec {
    final SystemKind kind;
    final List<String> clusterOptions = new ArrayList<>();
    String label;
    List<Client> clients = List.of(Client.LIFO);
    List<Double> rateFactors = List.of(0.7, 0.85, 1.0, 1.1);
    boolean isPinned;
    boolean usesHttps;
    boolean hasProxy = true;

    /** The built checkout whose Saltmarsh runs, or null for this one. */
    @Nullable
    Path checkout;

    /** The rate to which {@link #rateFactors} refer, or 0 if it must be searched. */
    int saturationRate;

    /** The number of gateways or other event loops that serve HTTP, or 0 for the default. */
    int loopCount;

    /** The number of Saltmarsh's bidders, or 0 for three for each gateway, which the default witnesses need. */
    int bidderCount;

    SystemSpec(String text) {
        String[] fields = text.split(",", -1);
        kind = parseEnum(SystemKind.class, fields[0]);
        label = Window.formatName(kind);
        isPinned = kind != SystemKind.SALTMARSH;
        for (String field : Arrays.asList(fields).subList(1, fields.length)) {
            String[] parts = field.split("=", 2);
            setKey(parts[0], parts.length > 1 ? parts[1] : "");
        }
        if (kind != SystemKind.SALTMARSH && (usesHttps || checkout != null || !clusterOptions.isEmpty())) {
            throw new IllegalArgumentException(
                    "system=%s: only saltmarsh takes https, checkout and option".formatted(text));
        }
    }

    private void setKey(String key, String value) {
        switch (key) {
            case "label" -> label = value;
            case "checkout" -> checkout = Path.of(value).toAbsolutePath();
            case "clients" -> clients = parseList(value, name -> parseEnum(Client.class, name));
            case "sweep" -> rateFactors = parseList(value, Double::valueOf);
            case "rate" -> saturationRate = Integer.parseInt(value);
            case "loops" -> loopCount = Integer.parseInt(value);
            case "bidders" -> bidderCount = Integer.parseInt(value);
            case "option" -> clusterOptions.add(value);
            case "pinned" -> isPinned = true;
            case "unpinned" -> isPinned = false;
            case "https" -> usesHttps = true;
            case "direct" -> hasProxy = false;
            default -> throw new IllegalArgumentException("key=%s is unknown; see benchmarks/README.md".formatted(key));
        }
    }

    private static <T> List<T> parseList(String value, Function<String, T> parser) {
        return Arrays.stream(value.split("\\+", -1)).map(parser).toList();
    }

    private static <E extends Enum<E>> E parseEnum(Class<E> type, String name) {
        return Arrays.stream(type.getEnumConstants())
                .filter(constant -> Window.formatName(constant).equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("name=%s must be one of %s"
                        .formatted(
                                name, Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT))));
    }
}
