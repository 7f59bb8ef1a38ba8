package io.stategrid.internal.jit;

import java.io.IOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.constant.ConstantDescs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A build step that keeps HotSpot's optimizing compiler from inlining any but the smallest methods.
 *
 * <p>The compiler would otherwise compile the same code again for each of its callers, in units
 * whose cost grows faster than their size, and repeat a whole unit when one branch in it is first
 * taken. It never inlines a method of over {@code FreqInlineSize} bytes, so this step appends
 * unreachable instructions up to that length. They never run and produce no machine code. Unlike a
 * JVM flag, that affects no other code. See journal/decisions/compiler-load.md.
 */
public final class InliningLimiter {
  /** HotSpot's {@code MaxInlineSize}: both compilers inline up to this many bytes of bytecode. */
  static final int MAX_INLINED_LENGTH = 35;

  /** HotSpot's {@code FreqInlineSize} on x86-64 and AArch64, the limit for a hot call site. */
  static final int HOT_INLINING_LIMIT = 325;

  /** The class file API may re-encode a method in fewer bytes than it had. */
  private static final int PADDED_LENGTH = HOT_INLINING_LIMIT + 16;

  /** The public API, the path of a local read, and the row store, whose loops need inlining. */
  private static final Pattern EXEMPT_CLASSES =
      Pattern.compile(
          "io/stategrid/(?!internal/)|io/stategrid/internal/(store/|schema/|memory/|clock/"
              + "|log/(Change(Batch|Decompressor)|CompressionState)"
              + "|copy/(LocalReader|BatchReader|MappedCopy|CopyLayout|MinimumReadTimes|PartitionView)"
              + "|node/(EmbeddedGrid|LocalReads)|catalog/DeclarationGate|caller/GuardedThread"
              + "|protocol/(Partitioner|TableFilter)|platform/(RawMonotonicClock|KernelClocks))");

  private InliningLimiter() {}

  /** Rewrites the class files below {@code arguments[0]}, which must be on the class path. */
  public static void main(String[] arguments) throws IOException {
    try (Stream<Path> files = Files.walk(Path.of(arguments[0]))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        ClassModel type = ClassFile.of().parse(file);
        if (type.methods().stream().anyMatch(method -> needsPadding(type, method))) {
          Files.write(file, padMethods(type));
        }
      }
    }
  }

  private static byte[] padMethods(ClassModel type) {
    ClassTransform transform =
        (builder, element) -> {
          if (element instanceof MethodModel method && needsPadding(type, method)) {
            int length = PADDED_LENGTH - getCodeLength(method);
            builder.transformMethod(
                method,
                MethodTransform.transformingCode(
                    CodeTransform.endHandler(code -> appendPadding(code, length))));
          } else {
            builder.with(element);
          }
        };
    return ClassFile.of().transformClass(type, transform);
  }

  /** The API gives unreachable code the stack map frame that the verifier requires. */
  private static void appendPadding(CodeBuilder code, int length) {
    for (int count = 1; count < length; count++) {
      code.nop();
    }
    code.athrow();
  }

  /** A constructor stays inlinable, since escape analysis removes no allocation across a call. */
  private static boolean needsPadding(ClassModel type, MethodModel method) {
    int length = getCodeLength(method);
    if (length > HOT_INLINING_LIMIT) {
      return false;
    }
    return isOutOfLine(method)
        || (length > MAX_INLINED_LENGTH
            && !EXEMPT_CLASSES.matcher(type.thisClass().asInternalName()).lookingAt()
            && !method.methodName().equalsString(ConstantDescs.INIT_NAME)
            && !method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME));
  }

  private static boolean isOutOfLine(MethodModel method) {
    return method.findAttribute(Attributes.runtimeInvisibleAnnotations()).stream()
        .flatMap(attribute -> attribute.annotations().stream())
        .anyMatch(
            annotation -> annotation.className().equalsString(OutOfLine.class.descriptorString()));
  }

  static int getCodeLength(MethodModel method) {
    return method.findAttribute(Attributes.code()).map(CodeAttribute::codeLength).orElse(0);
  }
}
