/** Local copies: the subscriber of the change streams, and the freshness proof of a read. */
@NullMarked
package io.stategrid.internal.copy;

import org.jspecify.annotations.NullMarked;
