package io.epochsync.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number that identifies a variant of a sealed interface, or an enum constant, on disk and on
 * the network. Never change a tag, and never reuse that of a deleted variant.
 *
 * <p>A variant takes any number from 0 to 0xFFFF that is unique in its interface. The tag of an
 * enum constant equals its ordinal, which codecs use directly, so a new constant goes last.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Tag {
  int value();
}
