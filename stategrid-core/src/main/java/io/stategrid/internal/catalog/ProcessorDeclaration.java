package io.stategrid.internal.catalog;

import io.stategrid.ClusterCatalog;
import io.stategrid.Processor;
import io.stategrid.internal.schema.Identifiers;
import io.stategrid.internal.schema.RecordLayout;

/**
 * One version of a {@link Processor}, without its code and its Java classes.
 *
 * @param isRetired an operator has retired it: it cannot be called, and no owner needs it
 */
public record ProcessorDeclaration(
    String name, int version, RecordLayout arguments, RecordLayout result, boolean isRetired) {

  public static ProcessorDeclaration of(Processor<?, ?> processor) {
    return new ProcessorDeclaration(
        processor.getName(),
        processor.getVersion(),
        RecordLayout.of(processor.getArgumentSchema()),
        RecordLayout.of(processor.getResultSchema()),
        false);
  }

  public int computeId() {
    return Identifiers.computeProcessorId(name, version);
  }

  /** Returns the name and the version, as messages show them. */
  public String formatName() {
    return name + " version " + version;
  }

  /** Returns whether {@code other} can encode this processor's arguments and decode its result. */
  public boolean includes(ProcessorDeclaration other) {
    return hasSameName(other)
        && arguments.includes(other.arguments)
        && result.includes(other.result);
  }

  ProcessorDeclaration withRetired(boolean isNowRetired) {
    return new ProcessorDeclaration(name, version, arguments, result, isNowRetired);
  }

  boolean hasSameName(ProcessorDeclaration other) {
    return name.equals(other.name) && version == other.version;
  }

  ClusterCatalog.ProcessorEntry toEntry() {
    return new ClusterCatalog.ProcessorEntry(
        name, version, isRetired, arguments.toString(), result.toString());
  }

  @Override
  public String toString() {
    return "processor " + formatName() + " with arguments " + arguments + " and result " + result;
  }
}
