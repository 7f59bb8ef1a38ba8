/** Real processes on one host, whose shared copy loses its writer while it is read. */
@NullMarked
package io.stategrid.systemtests.copy;

import org.jspecify.annotations.NullMarked;
