package com.saltmarsh.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record component or a union's variant that a format gained in a later version. In older data a component has its
 * zero value: 0, false, an empty string, list or column, an enum's first constant, or a record of zero values. Writing
 * another value, or the variant, in an older version throws {@link VersionTooOldException}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE})
public @interface Since {
    /** The first {@linkplain WireReader#getFormatVersion format version} that has the component or variant. */
    int value();
}
