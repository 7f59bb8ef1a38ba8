package io.stategrid.risk;

/** The arguments of {@link RiskModel#CHECK_MARK}. */
public record InstrumentArguments(long instrument) {}
