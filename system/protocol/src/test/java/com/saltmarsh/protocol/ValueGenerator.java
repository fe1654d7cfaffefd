package com.saltmarsh.protocol;

import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AuditEntry;
import com.saltmarsh.protocol.ledger.AuditLog;
import com.saltmarsh.protocol.ledger.Holdings;
import com.saltmarsh.protocol.ledger.Schedules;
import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.WireReader;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Creates a value of any type that has a codec. Each component's value follows from the seed and the component's name, so
 * swapping two components of the same type changes the encoding.
 */
final class ValueGenerator {
    private static final List<String> STRINGS = List.of("", "a", "gateway-1", "Zürich \"東京\" 🦀", "x".repeat(200));
    private static final List<Long> BOUNDARIES = List.of(0L, -1L, 127L, 128L, Long.MIN_VALUE, Long.MAX_VALUE);

    public record DeltaContent(List<CatalogEntry> entries, int ledgerVersion) {}

    public record AccountColumns(
            LongColumn values, LongColumn allowances, LongColumn standingSlices, Schedules.Snapshot schedules) {}

    public record HoldingFields(
            LongColumn differences, boolean isIndexedByCampaign, int adoptedCount, long highSum, long lowSum) {}

    private ValueGenerator() {}

    /** Lists the records that implement a sealed interface, or the type itself if it is not sealed. */
    static Stream<Class<?>> listVariants(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(ValueGenerator::listVariants)
                : Stream.of(type);
    }

    static Object createValue(Type type, long seed) {
        var random = new SplittableRandom(seed);
        if (type instanceof ParameterizedType list) {
            return random.longs(random.nextInt(4))
                    .mapToObj(elementSeed -> createValue(list.getActualTypeArguments()[0], elementSeed))
                    .toList();
        }
        var valueClass = (Class<?>) type;
        if (valueClass.isEnum()) {
            return valueClass.getEnumConstants()[random.nextInt(valueClass.getEnumConstants().length)];
        }
        if (valueClass == ByteRange.class) {
            return ByteRange.wrap((byte[]) createValue(byte[].class, seed));
        }
        if (valueClass == AuctionReply.class) {
            List<Class<?>> variants = listVariants(valueClass).toList();
            return createRecord(variants.get(random.nextInt(variants.size())), seed);
        }
        if (valueClass.isRecord()) {
            Object value = createRecord(valueClass, random.nextLong());
            // No stream has the id 0.
            return value instanceof Receipt receipt && receipt.streamId() == 0
                    ? createValue(type, random.nextLong())
                    : value;
        }
        return switch (valueClass.getSimpleName()) {
            case "long", "Long" -> createLong(random);
            case "int", "Integer" -> (int) createLong(random);
            case "boolean" -> random.nextBoolean();
            case "String" -> STRINGS.get(random.nextInt(STRINGS.size()));
            case "byte[]" -> {
                var bytes = new byte[random.nextInt(20)];
                random.nextBytes(bytes);
                yield bytes;
            }
            case "Amounts" -> {
                var amounts = new Amounts();
                for (int remaining = random.nextInt(6); remaining > 0; remaining--) {
                    amounts.add(random.nextInt(400_000), createLong(random));
                }
                yield amounts;
            }
            case "CatalogDelta" -> {
                var content = (DeltaContent) createValue(DeltaContent.class, seed);
                yield new CatalogDelta(content.entries(), content.ledgerVersion());
            }
            case "Command" -> createRecord(AdminCommand.ConfirmLog.class, seed);
            case "AuditLog" ->
                new AuditLog(createColumn(random), createLong(random), List.of((AuditEntry)
                        createValue(AuditEntry.class, seed)));
            case "LongColumn" -> createColumn(random);
            case "Holdings" ->
                Holdings.read(new WireReader(Codecs.deriveCodec(HoldingFields.class)
                        .encode((HoldingFields) createValue(HoldingFields.class, seed))));
            case "Accounts" ->
                Accounts.read(new WireReader(Codecs.deriveCodec(AccountColumns.class)
                        .encode((AccountColumns) createValue(AccountColumns.class, seed))));
            case "Catalog" -> {
                var catalog = new Catalog();
                for (int revision = 1; revision <= 3; revision++) {
                    catalog.putEntry(new CatalogEntry((revision + 1) % 2, revision, (CampaignDefinition)
                            createValue(CampaignDefinition.class, random.nextLong())));
                }
                yield catalog;
            }
            default -> throw new IllegalArgumentException("type=%s has no generator".formatted(type));
        };
    }

    private static long createLong(RandomGenerator random) {
        return random.nextInt(4) == 0
                ? BOUNDARIES.get(random.nextInt(BOUNDARIES.size()))
                : random.nextLong() >>> random.nextInt(Long.SIZE);
    }

    private static LongColumn createColumn(RandomGenerator random) {
        var column = new LongColumn();
        for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
            column.set(random.nextInt(3000), createLong(random));
        }
        return column;
    }

    private static Object createRecord(Class<?> type, long seed) {
        List<RecordComponent> components = List.of(type.getRecordComponents());
        try {
            return type.getConstructor(
                            components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new))
                    .newInstance(components.stream()
                            .map(component -> createValue(
                                    component.getGenericType(),
                                    seed + component.getName().hashCode()))
                            .toArray());
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot create type=" + type, exception);
        }
    }
}
