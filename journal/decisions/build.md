# Building for Java 25 with Maven on JDK 17

**Problem.** `mvn verify` must work where the default JDK is 17. The toolchains plugin moves the compiler and the
tests to JDK 25, but some plugins read class files inside Maven's JVM.

| Step | Failure | Solution |
| --- | --- | --- |
| Jar plugin 3.5.1 with a module descriptor | "The JDK jar tool exited with 1" | Version 3.1.1, which does not run that tool |
| Javadoc plugin 3.12.0 | "Unsupported major.minor version 69.0" | `legacyMode` |
| `legacyMode` | `javadoc` finds `module-info.java` on the source path, then misses its modules | A source path one directory lower, and the core jar on the class path |

The formatter runs through `./stategrid format`, which finds JDK 25 itself.

The launcher rebuilds when a source is newer than the jar, unless a checksum of the sources and jars is unchanged.
Times alone would rebuild every copy of a built directory, also on a machine without Maven. The check took 0.08 s
and a rebuild 6 s, measured on a loaded machine.
