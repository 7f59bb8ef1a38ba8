/**
 * The declarations that all members of a cluster share: tables, record layouts, retentions,
 * processors and cluster-wide settings (I17).
 */
@NullMarked
package io.stategrid.internal.catalog;

import org.jspecify.annotations.NullMarked;
