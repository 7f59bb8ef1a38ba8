package io.stategrid.benchmarks.peers;

import io.stategrid.benchmarks.peers.adapter.Product;
import java.util.Locale;

/** A product with or without a full local copy in every member. StateGrid always has one. */
record Contender(Product product, boolean hasCopy) {
  static final Contender STATEGRID = new Contender(Product.STATEGRID, true);

  boolean isStateGrid() {
    return product == Product.STATEGRID;
  }

  /** Returns the name in progress lines and of the log directory. */
  String getLabel() {
    return product.name().toLowerCase(Locale.ROOT) + (hasCopy ? "" : "-no-copies");
  }
}
