package io.stategrid;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.stategrid.internal.config.Capacities;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** Checks the package boundaries, and the rules that keep the protocol deterministic. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.stategrid");

  /** The packages and classes that connect the protocol to the system and the application. */
  private static final List<String> ENVIRONMENT_PREFIXES =
      List.of(
          "platform.",
          "operator.",
          "logging.",
          // The threads around a Node, which the simulation replaces with its scheduler.
          "node.EmbeddedGrid",
          "node.AgentThread",
          "node.CallTracker",
          "node.ExitHook",
          "node.ForwardedReads",
          "node.LateReturnReporter",
          "node.MemberCloser",
          "node.ReadFuture",
          "node.StatisticsReader",
          "node.TaskQueue",
          "node.Termination",
          "node.TrackedFuture",
          "node.UpdateSubmitter",
          "node.Watchdog",
          "node.BlockingScanner",
          "node.ClusterValueWriter",
          "node.CallbackExecutor",
          "caller.GuardedThread",
          "storage.Native",
          "storage.ThreadWorker",
          // Only a pool with huge pages, which the simulation does not use, has this thread.
          "store.PagePopulator");

  private static final Pattern SYSTEM_TIME_OR_RANDOMNESS =
      Pattern.compile(
          "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode)|java\\.time\\.\\w+\\.(now|system\\w*)"
              + "|java\\.lang\\.Math\\.random|java\\.util\\.UUID\\.randomUUID"
              + "|java\\.util\\.concurrent\\.ThreadLocalRandom\\..*|java\\.security\\.SecureRandom\\..*");

  private static final Pattern WALL_CLOCK =
      Pattern.compile(
          "java\\.lang\\.System\\.currentTimeMillis|java\\.time\\.\\w+\\.(now|system\\w*)|java\\.util\\.(Date|Calendar)\\..*");

  private static final Pattern THREAD_CONTROL =
      Pattern.compile(
          "java\\.lang\\.Thread\\.(<init>|start\\w*|sleep|join|of\\w+)|java\\.lang\\.Object\\.wait|java\\.util\\.Timer\\..*"
              + "|java\\.util\\.concurrent\\.(Executors\\..*|locks\\.LockSupport\\.park\\w*|CompletableFuture\\.(\\w+Async|\\w+Timeout))");

  private static final Pattern INTERNAL_IMPORT =
      Pattern.compile("import (?:static )?io\\.stategrid\\.internal\\.(\\w+)\\.");

  @Test
  void internalPackagesHaveNoCycles() {
    slices().matching("io.stategrid.internal.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  /** The compiler inlines constants, so the class files lack some dependencies of the sources. */
  @Test
  void importsOfInternalPackagesHaveNoCycles() throws IOException {
    Path root = Path.of("src/main/java/io/stategrid/internal");
    Map<String, Set<String>> importsByPackage = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        String packageName = root.relativize(file).getName(0).toString();
        INTERNAL_IMPORT
            .matcher(Files.readString(file))
            .results()
            .map(match -> match.group(1))
            .filter(imported -> !imported.equals(packageName))
            .forEach(importsByPackage.computeIfAbsent(packageName, _ -> new TreeSet<>())::add);
      }
    }
    assertTrue(importsByPackage.values().stream().anyMatch(imports -> imports.contains("storage")));

    while (importsByPackage.values().removeIf(Set::isEmpty)) {
      importsByPackage.values().forEach(imports -> imports.retainAll(importsByPackage.keySet()));
    }

    assertEquals(Map.of(), importsByPackage, "packages that are in a cycle, or depend on one");
  }

  @Test
  void publicSignaturesHaveNoInternalTypes() {
    List<String> violations =
        CLASSES.stream()
            .filter(type -> type.getPackageName().equals("io.stategrid"))
            .flatMap(type -> type.getMembers().stream())
            .filter(member -> member.getModifiers().contains(JavaModifier.PUBLIC))
            .filter(member ->
                member.getAllInvolvedRawTypes().stream().anyMatch(ArchitectureTest::isInternal))
            .map(Object::toString)
            .toList();
    assertEquals(List.of(), violations);
  }

  @Test
  void protocolUsesNoSystemClockOrGlobalRandomness() {
    checkProtocolNeverAccesses(SYSTEM_TIME_OR_RANDOMNESS);
  }

  @Test
  void onlyPlatformWallClockReadsTheSystemWallClock() {
    checkAccessIsLimited(WALL_CLOCK, "platform.SystemWallClock");
  }

  /** Leases, timeouts and freshness proofs therefore cannot depend on the wall clock. */
  @Test
  void wallClockReadingsReachOnlyProcessorsAndRowExpiry() {
    checkAccessIsLimited(Pattern.compile(".*WallClock\\.getTimeMs"), "time.HostClocks");
    checkAccessIsLimited(
        Pattern.compile(".*\\.PartitionTime\\.read\\w+Ms"), "execution.Invocation");
    List<String> otherReadings =
        CLASSES.stream()
            .filter(type -> type.getPackageName().equals("io.stategrid.internal.time"))
            .filter(type -> type.getModifiers().contains(JavaModifier.PUBLIC))
            .flatMap(type -> type.getMethods().stream())
            .filter(method -> method.getModifiers().contains(JavaModifier.PUBLIC))
            .filter(method -> !method.getRawReturnType().getName().matches("void|boolean"))
            .filter(method -> !method.getName().equals("appendDelete")) // It returns a log index.
            .map(method -> method.getName())
            .sorted()
            .toList();
    // readExpiredVersion and selectRow return no time. Those of StoredTimes go only into a backup.
    assertEquals(
        List.of(
            "getLastRebootTimeMs",
            "getMinAgeMs",
            "getMinExpiredAgeMs",
            "getRecordedTimeMs",
            "getRecordedWallTimeMs",
            "readExpiredVersion",
            "readPartitionTimeMs",
            "readWallTimeMs",
            "selectRow"),
        otherReadings);
    checkAccessIsLimited(
        Pattern.compile(".*\\.StoredTimes\\.get\\w+Ms"), "backup.BackupWriter$PartitionSaver");
  }

  @Test
  void onlyMemberLoggerCallsTheApplicationsLogHandlers() {
    checkAccessIsLimited(
        Pattern.compile("java\\.lang\\.System\\.getLogger"), "logging.MemberLogger");
  }

  @Test
  void protocolStartsNoThreadsAndNeverSleeps() {
    checkProtocolNeverAccesses(THREAD_CONTROL);
  }

  @Test
  void onlySecretCheckTestsForLoopbackAddress() {
    noClasses()
        .that()
        .doNotHaveFullyQualifiedName(GridConfig.class.getName())
        // This one, too, can only refuse a configuration before its member starts.
        .and()
        .doNotHaveSimpleName("LoopbackCheck")
        .should()
        .accessTargetWhere(matchMembers(Pattern.compile(".*\\.isLoopback(Address)?")))
        .check(CLASSES);
  }

  @Test
  void noClassBranchesOnSimulation() {
    Pattern modeFlag = Pattern.compile("(?i).*(simulat|isCompact$|isLoopback|isTest).*");
    List<String> violations =
        CLASSES.stream()
            .flatMap(type -> type.getMembers().stream())
            .filter(member -> modeFlag.matcher(member.getName()).matches())
            .map(Object::toString)
            .toList();
    assertEquals(List.of(), violations);
    // A comparison with one of the presets would be such a flag.
    noClasses()
        .that()
        .doNotHaveFullyQualifiedName(Capacities.class.getName())
        .should()
        .accessTargetWhere(matchMembers(Pattern.compile(".*\\.Capacities\\.(SMALL|STANDARD)")))
        .check(CLASSES);
  }

  @Test
  void everyPackageIsNullMarked() {
    List<String> unmarkedPackages =
        CLASSES.stream()
            .map(JavaClass::getPackage)
            .filter(javaPackage -> !javaPackage.isAnnotatedWith(NullMarked.class))
            .map(javaPackage -> javaPackage.getName())
            .distinct()
            .toList();
    assertEquals(List.of(), unmarkedPackages);
  }

  private static void checkAccessIsLimited(Pattern members, String allowedInternalClass) {
    noClasses()
        .that()
        .doNotHaveFullyQualifiedName("io.stategrid.internal." + allowedInternalClass)
        .should()
        .accessTargetWhere(matchMembers(members))
        .check(CLASSES);
  }

  private static void checkProtocolNeverAccesses(Pattern forbiddenMembers) {
    noClasses()
        .that(describe("are protocol code", ArchitectureTest::isProtocol))
        .should()
        .accessTargetWhere(matchMembers(forbiddenMembers))
        .check(CLASSES);
  }

  private static DescribedPredicate<JavaAccess<?>> matchMembers(Pattern members) {
    return describe(
        "it is forbidden",
        access ->
            members.matcher(access.getTargetOwner().getName() + "." + access.getName()).matches());
  }

  private static boolean isInternal(JavaClass type) {
    return type.getPackageName().startsWith("io.stategrid.internal");
  }

  private static boolean isProtocol(JavaClass type) {
    return isInternal(type)
        && ENVIRONMENT_PREFIXES.stream()
            .noneMatch(prefix -> type.getName().startsWith("io.stategrid.internal." + prefix));
  }
}
