package io.stategrid.internal.jit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Exempts a method, or every method of a class, from the {@link InliningLimiter}. Use it where a
 * benchmark shows the cost of a call, or where escape analysis must see through the method.
 */
@Retention(RetentionPolicy.CLASS)
@Target({ElementType.METHOD, ElementType.TYPE})
public @interface Inlinable {}
