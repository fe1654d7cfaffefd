package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.ExclusionSet;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CreativeClassTest {
    /** Classes with one fingerprint are interned as one, so an omitted component would apply another creative's rules. */
    @Test
    void fingerprintDependsOnEveryComponentOfEveryClass() throws ReflectiveOperationException {
        List<Long> fingerprints = new ArrayList<>();
        for (Class<?> type : listImplementations(CreativeClass.class).toList()) {
            for (Object variant : listVariants(type)) {
                fingerprints.add(((CreativeClass) variant).computeFingerprint());
            }
        }

        assertThat(fingerprints).hasSizeGreaterThan(30).doesNotHaveDuplicates();
    }

    private static Stream<Class<?>> listImplementations(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(CreativeClassTest::listImplementations)
                : Stream.of(type);
    }

    /** Returns a value of {@code type}, followed by values that each differ from it in one nested component. */
    private static List<?> listVariants(Type type) throws ReflectiveOperationException {
        if (type instanceof ParameterizedType listType) {
            return listVariants(listType.getActualTypeArguments()[0]).stream()
                    .map(List::of)
                    .toList();
        }
        return switch (type.getTypeName()) {
            case "boolean" -> List.of(false, true);
            case "int" -> List.of(5, 6);
            case "long" -> List.of(7L, 8L);
            case "com.saltmarsh.auction.TermList" -> List.of(TermList.EMPTY, TermList.wrap(new long[] {9}));
            case "java.lang.String" -> List.of("a", "b");
            case "com.saltmarsh.campaign.ExclusionSet" ->
                List.of(
                        ExclusionSet.of(ExclusionSet.Type.SEGMENTS, List.of()),
                        ExclusionSet.of(ExclusionSet.Type.SEGMENTS, List.of("a")));
            default -> listRecordVariants((Class<?>) type);
        };
    }

    private static List<Object> listRecordVariants(Class<?> type) throws ReflectiveOperationException {
        List<List<?>> variantsByComponent = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            variantsByComponent.add(listVariants(component.getGenericType()));
        }
        Object[] arguments = variantsByComponent.stream().map(List::getFirst).toArray();
        List<Object> records = new ArrayList<>(List.of(type.getDeclaredConstructors()[0].newInstance(arguments)));
        for (int index = 0; index < arguments.length; index++) {
            List<?> variants = variantsByComponent.get(index);
            for (Object variant : variants.subList(1, variants.size())) {
                Object[] changedArguments = arguments.clone();
                changedArguments[index] = variant;
                records.add(type.getDeclaredConstructors()[0].newInstance(changedArguments));
            }
        }
        return records;
    }
}
