package com.saltmarsh.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Derives codecs from record declarations: a record is its components in order. Changing a component therefore changes
 * the format, unless it is added with {@link Since}. Types on the bid path implement {@link Writable}, which avoids the
 * cost of reflection for each component.
 */
public final class Codecs {
    private static final Map<Type, Codec<?>> SCALAR_CODECS = Map.of(
            long.class, new Codec<Long>((value, output) -> output.writeLong(value), WireReader::readLong),
            int.class, new Codec<Integer>((value, output) -> output.writeInt(value), WireReader::readInt),
            boolean.class, new Codec<Boolean>((value, output) -> output.writeBoolean(value), WireReader::readBoolean),
            String.class, new Codec<String>((value, output) -> output.writeString(value), WireReader::readString),
            byte[].class, new Codec<byte[]>((value, output) -> output.writeBytes(value), WireReader::readBytes));
    private static final Map<Type, Type> PRIMITIVE_TYPES = Map.of(Long.class, long.class, Integer.class, int.class);

    /** Every type decodes these bytes as its zero value. */
    private static final byte[] ZERO_BYTES = new byte[256];

    private Codecs() {}

    public static <T> Codec<T> deriveCodec(Class<T> type) {
        Codec<Object> codec = deriveUntypedCodec(type);
        return new Codec<>(codec::write, input -> type.cast(codec.read(input)));
    }

    /** Derives the codec of a tagged union. A tag is an index in {@code variants}, so new variants go at the end. */
    public static <T> Codec<T> deriveUnionCodec(List<Class<? extends T>> variants) {
        List<Codec<Object>> codecs =
                variants.stream().map(Codecs::deriveVariantCodec).toList();
        return new Codec<>(
                (value, output) -> {
                    int tag = variants.indexOf(value.getClass());
                    output.writeInt(tag);
                    codecs.get(tag).write(value, output);
                },
                input -> {
                    int tag = input.readInt();
                    if (tag < 0 || tag >= codecs.size()) {
                        throw new WireFormatException(
                                "tag=%d must be below variantCount=%d".formatted(tag, codecs.size()));
                    }
                    return variants.get(tag).cast(codecs.get(tag).read(input));
                });
    }

    private static Codec<Object> deriveVariantCodec(Class<?> variant) {
        Codec<Object> codec = deriveUntypedCodec(variant);
        Since since = variant.getAnnotation(Since.class);
        if (since == null) {
            return codec;
        }
        return new Codec<>(
                (value, output) -> {
                    output.requireVersion(since.value(), variant.getSimpleName());
                    codec.write(value, output);
                },
                codec.reader());
    }

    @SuppressWarnings("unchecked") // Each branch builds the codec of exactly the given type.
    private static Codec<Object> deriveUntypedCodec(Type type) {
        Codec<?> scalarCodec = SCALAR_CODECS.get(PRIMITIVE_TYPES.getOrDefault(type, type));
        if (scalarCodec != null) {
            return (Codec<Object>) scalarCodec;
        }
        Codec<?> codec = switch (type) {
            case ParameterizedType list
            when list.getRawType().equals(List.class) -> deriveListCodec(list.getActualTypeArguments()[0]);
            case Class<?> writable when Writable.class.isAssignableFrom(writable) -> deriveWritableCodec(writable);
            case Class<?> enumeration
            when enumeration.isEnum() -> deriveEnumCodec((Enum<?>[]) enumeration.getEnumConstants());
            case Class<?> record when record.isRecord() -> deriveRecordCodec(record);
            default -> throw new IllegalArgumentException("type=%s has no binary form".formatted(type));
        };
        return (Codec<Object>) codec;
    }

    private static Codec<List<Object>> deriveListCodec(Type elementType) {
        Codec<Object> element = deriveUntypedCodec(elementType);
        return new Codec<>(
                (list, output) -> output.writeList(list, element.writer()), input -> input.readList(element.reader()));
    }

    private static Codec<Enum<?>> deriveEnumCodec(Enum<?>[] constants) {
        return new Codec<>((value, output) -> output.writeEnum(value), input -> input.readEnum(constants));
    }

    private static Codec<Writable> deriveWritableCodec(Class<?> type) {
        Method readMethod = callReflectively(() -> type.getMethod("read", WireReader.class));
        return new Codec<>(Writable::write, input -> (Writable) callReflectively(() -> readMethod.invoke(null, input)));
    }

    private static Codec<Object> deriveRecordCodec(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        List<Method> accessors =
                Arrays.stream(components).map(RecordComponent::getAccessor).toList();
        List<Codec<Object>> codecs =
                Arrays.stream(components).map(Codecs::deriveComponentCodec).toList();
        Constructor<?> constructor = callReflectively(() -> type.getConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new)));
        return new Codec<>(
                (value, output) -> {
                    for (int index = 0; index < components.length; index++) {
                        Method accessor = accessors.get(index);
                        codecs.get(index).write(callReflectively(() -> accessor.invoke(value)), output);
                    }
                },
                input -> {
                    var arguments = new Object[components.length];
                    Arrays.setAll(arguments, index -> codecs.get(index).read(input));
                    return callReflectively(() -> constructor.newInstance(arguments));
                });
    }

    private static Codec<Object> deriveComponentCodec(RecordComponent component) {
        Codec<Object> codec = deriveUntypedCodec(component.getGenericType());
        Since since = component.getAnnotation(Since.class);
        if (since == null) {
            return codec;
        }
        int firstVersion = since.value();
        String subject = component.getDeclaringRecord().getSimpleName() + "." + component.getName();
        return new Codec<>(
                (value, output) -> {
                    if (output.getFormatVersion() >= firstVersion) {
                        codec.write(value, output);
                    } else if (!Arrays.equals(codec.encode(value), codec.encode(codec.decode(ZERO_BYTES)))) {
                        throw new VersionTooOldException(subject, firstVersion, output.getFormatVersion());
                    }
                },
                input -> codec.read(input.getFormatVersion() >= firstVersion ? input : new WireReader(ZERO_BYTES)));
    }

    private interface ReflectiveCall<T> {
        T call() throws ReflectiveOperationException;
    }

    private static <T> T callReflectively(ReflectiveCall<T> call) {
        try {
            return call.call();
        } catch (ReflectiveOperationException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(exception);
        }
    }
}
