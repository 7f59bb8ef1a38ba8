package io.stategrid.internal.jit;

import static io.stategrid.internal.jit.InliningLimiter.HOT_INLINING_LIMIT;
import static io.stategrid.internal.jit.InliningLimiter.MAX_INLINED_LENGTH;
import static java.util.stream.Collectors.toMap;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.stategrid.internal.copy.LocalReader;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.invoke.MethodHandles;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InliningLimiterTest {
  @TempDir Path directory;

  /** The build does not rewrite test classes. */
  public static final class Sample implements IntUnaryOperator {
    private final int divisor;

    public Sample() {
      divisor = square(1) + square(2) + square(3) + square(4) + square(5) + square(6) + square(7);
    }

    @Override
    public int applyAsInt(int count) {
      int sum = 0;
      try {
        for (int index = 0; index < count; index++) {
          sum += sumSquares(index) / (divisor - index);
        }
      } catch (ArithmeticException _) {
        return -sum;
      }
      return sum;
    }

    static int square(int value) {
      return value * value;
    }

    static int sumSquares(int value) {
      return square(value + 1)
          + square(value + 2)
          + square(value + 3)
          + square(value + 4)
          + square(value + 5)
          + square(value + 6);
    }
  }

  @Test
  void padsOnlyMethodsThatAreNeitherSmallNorConstructors() throws IOException {
    Map<String, Integer> original = getCodeLengths(readClass(Sample.class));
    Map<String, Integer> padded = getCodeLengths(padClass(readClass(Sample.class)));

    assertTrue(Objects.requireNonNull(original.remove("applyAsInt")) <= HOT_INLINING_LIMIT);
    assertTrue(Objects.requireNonNull(padded.remove("applyAsInt")) > HOT_INLINING_LIMIT);
    assertTrue(original.getOrDefault("<init>", 0) > MAX_INLINED_LENGTH);
    assertTrue(Objects.requireNonNull(original.remove("sumSquares")) > MAX_INLINED_LENGTH);
    assertTrue(Objects.requireNonNull(padded.remove("sumSquares")) > HOT_INLINING_LIMIT);
    assertEquals(original, padded);
  }

  @Test
  void paddedClassPassesTheVerifierAndComputesTheSame() throws Exception {
    Class<?> type =
        MethodHandles.lookup()
            .defineHiddenClass(padClass(readClass(Sample.class)), true)
            .lookupClass();
    IntUnaryOperator padded = (IntUnaryOperator) type.getConstructor().newInstance();

    for (int count : new int[] {0, 10, 1000}) {
      assertEquals(new Sample().applyAsInt(count), padded.applyAsInt(count));
    }
  }

  @Test
  void secondRunChangesNothing() throws IOException {
    byte[] padded = padClass(readClass(Sample.class));

    assertArrayEquals(padded, padClass(padded));
  }

  @Test
  void buildHasPaddedTheCore() throws IOException {
    assertTrue(
        getCodeLengths(readClass(InliningLimiter.class)).getOrDefault("needsPadding", 0)
            > HOT_INLINING_LIMIT);
  }

  @Test
  void readPathIsExempt() throws IOException {
    assertTrue(
        getCodeLengths(readClass(LocalReader.class)).values().stream()
            .anyMatch(length -> length > 100 && length <= HOT_INLINING_LIMIT));
  }

  @Test
  void padsOutOfLineMethodOfExemptClass() throws IOException {
    assertTrue(
        getCodeLengths(readClass(LocalReader.class)).getOrDefault("reportStall", 0)
            > HOT_INLINING_LIMIT);
  }

  @Test
  void limitsAreThoseOfThisJvm() {
    HotSpotDiagnosticMXBean jvm =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);

    assertEquals("" + MAX_INLINED_LENGTH, jvm.getVMOption("MaxInlineSize").getValue());
    assertEquals("" + HOT_INLINING_LIMIT, jvm.getVMOption("FreqInlineSize").getValue());
  }

  private byte[] padClass(byte[] bytes) throws IOException {
    Path file = Files.write(directory.resolve("Sample.class"), bytes);
    InliningLimiter.main(new String[] {directory.toString()});
    return Files.readAllBytes(file);
  }

  private static byte[] readClass(Class<?> type) throws IOException {
    String name = "/" + type.getName().replace('.', '/') + ".class";
    try (InputStream input = Objects.requireNonNull(type.getResourceAsStream(name))) {
      return input.readAllBytes();
    }
  }

  private static Map<String, Integer> getCodeLengths(byte[] bytes) {
    return ClassFile.of().parse(bytes).methods().stream()
        .collect(
            toMap(
                method -> method.methodName().stringValue(),
                InliningLimiter::getCodeLength,
                Math::max));
  }
}
