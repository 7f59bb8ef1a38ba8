/**
 * An example FIX 4.4 order gateway, on the public API and the risk model. See docs/guide/risk.md.
 */
@NullMarked
package io.stategrid.fix;

import org.jspecify.annotations.NullMarked;
