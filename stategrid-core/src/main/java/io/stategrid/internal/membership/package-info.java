/** Creating, discovering and joining a cluster; heartbeats, operator and recovery messages. */
@NullMarked
package io.stategrid.internal.membership;

import org.jspecify.annotations.NullMarked;
