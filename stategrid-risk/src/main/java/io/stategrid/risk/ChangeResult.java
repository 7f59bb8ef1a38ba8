package io.stategrid.risk;

/** How a change of limits or halts ended. */
record ChangeResult(RiskStatus status) {}
