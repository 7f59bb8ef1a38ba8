/** The model of members and partitions, and the reports that the coordinator receives. */
@NullMarked
package io.stategrid.internal.cluster;

import org.jspecify.annotations.NullMarked;
