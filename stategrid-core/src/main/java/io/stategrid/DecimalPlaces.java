package io.stategrid;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * States the scale of a fixed-point record component: with {@code @DecimalPlaces(4)}, 1.5 is stored
 * as 15000. The grid converts nothing. It records the scale in the cluster's catalog, and refuses a
 * member that declares another one. An integer component without this annotation has scale 0.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface DecimalPlaces {
  /** The number of decimal places, from 0 to 18. */
  int value();
}
