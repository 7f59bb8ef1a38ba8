package io.stategrid.cli.operator;

import io.stategrid.GridConfig;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The options that give a command its {@link GridConfig} settings and the cluster secret. */
public final class SettingOptions {
  public static final String SECRET_VARIABLE = "STATEGRID_CLUSTER_SECRET";

  @Option(
      names = {"-c", "--settings"},
      paramLabel = "FILE",
      defaultValue = "${env:STATEGRID_SETTINGS}",
      description = "A YAML file of a member's settings (default: $STATEGRID_SETTINGS).")
  @Nullable Path settingsFile;

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Overrides a setting.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description =
          "A file with the cluster secret (default: the value of $" + SECRET_VARIABLE + ").")
  @Nullable Path secretFile;

  /** Returns a builder with the file's settings, the overrides and the secret. */
  GridConfig.Builder createBuilder() {
    GridConfig.Builder builder = GridConfig.builder();
    try {
      if (settingsFile != null) {
        readSettings(settingsFile).forEach((name, text) -> applySetting(builder, name, text));
      }
      overrides.forEach((name, text) -> applySetting(builder, name, text));
      String secret = secretFile == null ? findSecretVariable() : Files.readString(secretFile);
      return secret == null ? builder : builder.set("cluster_secret", secret);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the settings or the secret", e);
    }
  }

  /** Returns null if the variable is unset or empty, as a shell makes it from an unset one. */
  public static @Nullable String findSecretVariable() {
    String secret = System.getenv(SECRET_VARIABLE);
    return secret == null || secret.isEmpty() ? null : secret;
  }

  /** Throws if {@code name} is that of the secret, which no command line or report may hold. */
  public static void refuseSecret(String name) {
    if (name.replaceAll("[\\s_-]", "").equalsIgnoreCase("clustersecret")) {
      throw new IllegalArgumentException(
          "cluster_secret must come from --secret-file or the variable " + SECRET_VARIABLE);
    }
  }

  /**
   * Returns where a YAML error is. The parser's own message quotes the text there, so it is left
   * out if the text may be a secret.
   */
  public static String describeYamlError(JacksonException error, boolean mayQuoteSecret) {
    int lineNumber =
        error.getCause() instanceof MarkedYamlEngineException marked
            ? marked.getProblemMark().map(mark -> mark.getLine() + 1).orElse(1)
            : error.getLocation() == null ? 1 : Math.max(1, error.getLocation().getLineNr());
    return mayQuoteSecret ? "see line " + lineNumber : error.getOriginalMessage().strip();
  }

  private static void applySetting(GridConfig.Builder builder, String name, String text) {
    refuseSecret(name);
    builder.set(name, text);
  }

  /** Reads a mapping of names to values; a list's items are joined with commas. */
  private static Map<String, String> readSettings(Path file) throws IOException {
    YAMLMapper mapper =
        YAMLMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
            .build();
    try (Reader reader = new YamlUnicodeReader(Files.newInputStream(file))) {
      Map<String, @Nullable List<String>> values =
          mapper.readValue(reader, new TypeReference<>() {});
      Map<String, String> settings = new LinkedHashMap<>();
      if (values != null) {
        values.forEach(
            (name, items) -> settings.put(name, items == null ? "" : String.join(",", items)));
      }
      return settings;
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          file
              + " must be YAML with one 'name: value' for each setting, and no name twice: "
              + describeYamlError(e, true));
    }
  }
}
