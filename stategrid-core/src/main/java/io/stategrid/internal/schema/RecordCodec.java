package io.stategrid.internal.schema;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Converts between a record and a {@link FieldAccessor}. Each direction is one composed method
 * handle, which the JIT compiler turns into straight-line code without boxing.
 */
final class RecordCodec<T> {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  private final MethodHandle decoder;
  private final MethodHandle encoder;

  RecordCodec(Class<T> recordType, List<FieldLayout<T, ?>> fields) {
    RecordComponent[] components = recordType.getRecordComponents();
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class[]::new);
    MethodHandle[] readers = new MethodHandle[components.length];
    MethodHandle writers =
        MethodHandles.empty(methodType(void.class, FieldAccessor.class, recordType));
    try {
      RecordCodec.class.getModule().addReads(recordType.getModule());
      // foldArguments runs its second handle first, so the last component is added first.
      for (int index = components.length - 1; index >= 0; index--) {
        readers[index] = createReader(fields.get(index), types[index]);
        writers =
            MethodHandles.foldArguments(
                writers, createWriter(fields.get(index), components[index]));
      }
      MethodHandle constructor =
          LOOKUP.unreflectConstructor(
              makeAccessible(recordType.getDeclaredConstructor(types), recordType));
      decoder =
          MethodHandles.permuteArguments(
                  MethodHandles.filterArguments(constructor, 0, readers),
                  methodType(recordType, FieldAccessor.class),
                  new int[components.length])
              .asType(methodType(Object.class, FieldAccessor.class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot access record=" + recordType.getName(), e);
    }
    encoder = writers.asType(methodType(void.class, FieldAccessor.class, Object.class));
  }

  @SuppressWarnings("unchecked") // The decoder ends in the constructor of T.
  T decode(FieldAccessor<T> source) {
    try {
      return (T) decoder.invokeExact(source);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new UndeclaredThrowableException(e);
    }
  }

  void encode(T record, FieldAccessor<T> target) {
    try {
      encoder.invokeExact(target, record);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new UndeclaredThrowableException(e);
    }
  }

  /** Returns a handle of type {@code (FieldAccessor) componentType}. */
  private static MethodHandle createReader(FieldLayout<?, ?> field, Class<?> componentType)
      throws IllegalAccessException {
    return MethodHandles.explicitCastArguments(
        bindAccessor("get", 1, field), methodType(componentType, FieldAccessor.class));
  }

  /** Returns a handle of type {@code (FieldAccessor, record) void}. */
  private static MethodHandle createWriter(FieldLayout<?, ?> field, RecordComponent component)
      throws ReflectiveOperationException {
    Class<?> recordType = component.getDeclaringRecord();
    Class<?> type = component.getType();
    MethodHandle getter = LOOKUP.unreflect(makeAccessible(component.getAccessor(), recordType));
    if (!type.isPrimitive()) {
      MethodType checkType = methodType(Object.class, Object.class, String.class);
      String message = recordType.getSimpleName() + "." + field.name() + " must not be null";
      MethodHandle check =
          MethodHandles.insertArguments(
              LOOKUP.findStatic(Objects.class, "requireNonNull", checkType), 1, message);
      getter = MethodHandles.filterReturnValue(getter, check.asType(methodType(type, type)));
    }
    MethodHandle setter =
        bindAccessor("set", 2, field).asType(methodType(void.class, FieldAccessor.class, type));
    return MethodHandles.filterArguments(setter, 1, getter);
  }

  /** Finds the getter or setter of {@link FieldAccessor} for {@code field}, and binds the field. */
  private static MethodHandle bindAccessor(
      String prefix, int parameterCount, FieldLayout<?, ?> field) throws IllegalAccessException {
    String name = prefix + field.kind().getAccessorSuffix();
    Method accessor =
        Arrays.stream(FieldAccessor.class.getDeclaredMethods())
            .filter(m -> m.getName().equals(name) && m.getParameterCount() == parameterCount)
            .findAny()
            .orElseThrow();
    return MethodHandles.insertArguments(LOOKUP.unreflect(accessor), 1, field);
  }

  private static <M extends AccessibleObject> M makeAccessible(M member, Class<?> recordType) {
    if (!member.trySetAccessible()) {
      throw new IllegalArgumentException(
          "record=%s must be public in an exported package, or its package open to io.stategrid"
              .formatted(recordType.getName()));
    }
    return member;
  }
}
