package com.saltmarsh.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record component that a stored format gained in a later version. In older data it has its zero value: 0,
 * false, an empty string, list or column, an enum's first constant, or a record of zero values.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Since {
    /** The first {@linkplain WireReader#getFormatVersion format version} that has the component. */
    int value();
}
