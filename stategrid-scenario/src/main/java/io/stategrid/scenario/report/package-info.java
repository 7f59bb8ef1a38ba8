/** Measures a scenario run second by second, and writes {@code report.json} and its HTML page. */
@NullMarked
package io.stategrid.scenario.report;

import org.jspecify.annotations.NullMarked;
