/** Reads tables and books as rows of named columns, and writes those as JSON or CSV. */
@NullMarked
package io.stategrid.cli.query;

import org.jspecify.annotations.NullMarked;
