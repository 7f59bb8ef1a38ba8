package io.stategrid.cli;

import java.io.IOException;
import java.io.InputStream;
import java.util.Properties;
import picocli.CommandLine.IVersionProvider;

/** Prints the release, and the artifacts' version that Maven has recorded in the jar. */
final class VersionProvider implements IVersionProvider {
  /** The first heading of CHANGELOG.md. */
  private static final String RELEASE = "0.5";

  private static final String RESOURCE =
      "/META-INF/maven/io.stategrid/stategrid-cli/pom.properties";

  @Override
  public String[] getVersion() throws IOException {
    Properties properties = new Properties();
    try (InputStream resource = VersionProvider.class.getResourceAsStream(RESOURCE)) {
      if (resource != null) {
        properties.load(resource);
      }
    }
    return new String[] {
      "stategrid %s (Maven version %s, Java %s)"
          .formatted(RELEASE, properties.getProperty("version", "unpackaged"), Runtime.version())
    };
  }
}
