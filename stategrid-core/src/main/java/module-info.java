/**
 * The embedded grid. On the module path, start the JVM with {@code --add-exports
 * java.base/jdk.internal.misc=org.agrona --enable-native-access=io.stategrid}.
 */
module io.stategrid {
  requires static java.logging;
  requires jdk.management;
  requires org.agrona;
  requires transitive org.jspecify;

  exports io.stategrid;
}
