package io.stategrid.internal.jit;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A build step that starts each method that HotSpot never inlines with a call of {@link
 * TrapSuppressor#suppressTraps}. Such a method is the root of its compilation, so the call covers
 * everything that is inlined into it, and none of the application's methods. The step follows
 * {@link InliningLimiter}, which makes most methods that long.
 */
public final class TrapSuppressorInserter {
  private static final String METHOD_NAME = "suppressTraps";
  private static final ClassDesc OWNER = ClassDesc.of(TrapSuppressor.class.getName());
  private static final MethodTypeDesc METHOD_TYPE =
      MethodTypeDesc.of(ConstantDescs.CD_void, ClassDesc.of(TrapSuppressor.Probe.class.getName()));

  /** Their methods may be inlined, but only the grid's own threads run them. */
  private static final Pattern WRITER_CLASSES =
      Pattern.compile(
          "io/stategrid/internal/store/(CopyRows|Overlay|PendingQueue|PartitionRows|ReplicaRows"
              + "|.*Batch|RowWriter|RowRecord|SegmentRebuilder|MemoryPool)");

  private static final class CallInserter implements CodeTransform {
    @Override
    public void atStart(CodeBuilder code) {
      code.aconst_null().invokestatic(OWNER, METHOD_NAME, METHOD_TYPE);
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      code.with(element);
    }
  }

  private TrapSuppressorInserter() {}

  /** Rewrites the class files below {@code arguments[0]}, which must be on the class path. */
  public static void main(String[] arguments) throws IOException {
    ClassTransform transform =
        ClassTransform.transformingMethodBodies(
            TrapSuppressorInserter::needsCall, new CallInserter());
    try (Stream<Path> files = Files.walk(Path.of(arguments[0]))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        ClassModel type = ClassFile.of().parse(file);
        if (type.methods().stream().anyMatch(TrapSuppressorInserter::needsCall)) {
          Files.write(file, ClassFile.of().transformClass(type, transform));
        }
      }
    }
  }

  private static boolean needsCall(MethodModel method) {
    ClassEntry owner = method.parent().orElseThrow().thisClass();
    int maxLength =
        WRITER_CLASSES.matcher(owner.asInternalName()).matches()
            ? InliningLimiter.MAX_INLINED_LENGTH
            : InliningLimiter.HOT_INLINING_LIMIT;
    return InliningLimiter.getCodeLength(method) > maxLength
        && !owner.asSymbol().equals(OWNER)
        && method
            .code()
            .orElseThrow()
            .elementStream()
            .noneMatch(element ->
                element instanceof InvokeInstruction call && call.name().equalsString(METHOD_NAME));
  }
}
