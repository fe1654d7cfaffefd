package com.saltmarsh.cli;

import com.saltmarsh.campaign.Dollars;
import com.saltmarsh.load.workload.Phase;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses {@code NAME[,KEY=VALUE...]}, the argument of {@code saltmarsh load --phase}. */
final class PhaseConverter implements ITypeConverter<Phase> {
    static final String NAMES =
            "flash-crowd, moving-crowd, cascade, floors, near-exhaustion, single-winner, edits, exclusions, paced or midnight";
    private static final List<String> KEYS = List.of("start", "end", "share", "campaigns", "budget");

    @Override
    public Phase convert(String text) {
        String[] parts = text.split(",", -1);
        Map<String, String> settings = new HashMap<>();
        for (int index = 1; index < parts.length; index++) {
            String[] setting = parts[index].strip().split("=", 2);
            if (setting.length < 2 || !KEYS.contains(setting[0])) {
                throw new TypeConversionException(
                        "'%s' must be KEY=VALUE with a key in %s".formatted(parts[index], KEYS));
            }
            settings.put(setting[0], setting[1]);
        }
        try {
            return createPhase(parts[0], settings);
        } catch (IllegalArgumentException exception) {
            throw new TypeConversionException("'%s': %s".formatted(text, exception.getMessage()));
        }
    }

    private static Phase createPhase(String name, Map<String, String> settings) {
        int startSecond = parseSetting(settings, "start", Integer::valueOf, 0);
        int endSecond = parseSetting(settings, "end", Integer::valueOf, Integer.MAX_VALUE);
        Phase defaults = switch (name) {
            case "flash-crowd" -> Phase.createFlashCrowd(startSecond, endSecond, 500_000_000);
            case "cascade" -> Phase.createCascade(startSecond, endSecond, 8_000);
            case "moving-crowd" -> Phase.createMovingCrowd(startSecond, endSecond, 20);
            case "floors" -> Phase.createVaryingFloors(startSecond, endSecond, 50);
            case "near-exhaustion" -> Phase.createNearExhaustion(startSecond, endSecond, 50);
            case "single-winner" -> Phase.createSingleWinner(startSecond, endSecond);
            case "edits" -> Phase.createEdits(startSecond, endSecond, 20);
            case "exclusions" -> Phase.createExclusions(startSecond, endSecond, 20);
            case "paced" -> Phase.createPaced(startSecond, endSecond);
            case "midnight" -> Phase.createMidnight(startSecond, endSecond);
            default -> throw new IllegalArgumentException("the name must be " + NAMES);
        };
        if (defaults.kind().isPacing() && !List.of("start", "end").containsAll(settings.keySet())) {
            throw new IllegalArgumentException(
                    "this phase paces the campaigns of --campaigns, and takes only start and end");
        }
        if (defaults.kind() != Phase.Kind.PARALLEL && settings.containsKey("budget")) {
            throw new IllegalArgumentException("this phase sets its own budgets");
        }
        return new Phase(
                defaults.kind(),
                startSecond,
                endSecond,
                parseSetting(settings, "share", Double::valueOf, defaults.trafficShare()),
                parseSetting(settings, "campaigns", Integer::valueOf, defaults.campaignCount()),
                parseSetting(settings, "budget", Dollars.TOTAL::parseMicros, defaults.budgetMicros()));
    }

    private static <T> T parseSetting(
            Map<String, String> settings, String key, Function<String, T> parser, T defaultValue) {
        String text = settings.get(key);
        return text == null ? defaultValue : parser.apply(text);
    }
}
