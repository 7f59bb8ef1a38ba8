package io.stategrid.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compiles the Java blocks of the manual. A block that starts with an import is a file, one that
 * starts with a record declares members of its page's class, and any other is a method body.
 */
class DocumentationExamplesTest {
  static final Pattern JAVA_BLOCK = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL);

  /** Declares what the fragments use without declaring it. */
  private static final String PAGE_HEADER =
      """
      import module java.base;
      import io.stategrid.*;
      import io.stategrid.risk.*;
      class Page {
        static Table<Position> CARDS;
        Grid grid;
        UpdateResult<?> update;
        long customer, correlationId;
        boolean isRunning;
        void print(Object... values) {}
      """;

  @ParameterizedTest
  @ValueSource(strings = {"api", "configuration", "getting-started", "migration", "risk"})
  void compilesExamples(String page, @TempDir Path directory) throws IOException {
    List<String> blocks =
        JAVA_BLOCK
            .matcher(Files.readString(Path.of("..", "docs", "guide", page + ".md")))
            .results()
            .map(result -> result.group(1))
            .toList();
    assertFalse(blocks.isEmpty());
    List<String> arguments = new ArrayList<>();
    arguments.add("--class-path=" + System.getProperty("java.class.path"));
    StringBuilder pageClass = new StringBuilder(PAGE_HEADER);
    for (int index = 0; index < blocks.size(); index++) {
      String block = blocks.get(index);
      if (block.startsWith("import ")) {
        String source = block.replace("public class ", "class ");
        arguments.add(
            Files.writeString(directory.resolve("File" + index + ".java"), source).toString());
      } else if (block.startsWith("record ")) {
        pageClass.append(block);
      } else {
        pageClass.append("void runBlock" + index + "() throws Exception {\n" + block + "}\n");
      }
    }
    arguments.add(
        Files.writeString(directory.resolve("Page.java"), pageClass.append('}')).toString());
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode =
        ToolProvider.findFirst("javac")
            .orElseThrow()
            .run(writer, writer, arguments.toArray(String[]::new));
    assertEquals(0, exitCode, output::toString);
  }
}
