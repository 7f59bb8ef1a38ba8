/** Message encoding and the services that every data plane component of a member shares. */
@NullMarked
package io.stategrid.internal.protocol;

import org.jspecify.annotations.NullMarked;
