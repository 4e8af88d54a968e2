package io.docfed.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  /** A module may depend only on those after it. */
  private static final List<String> MODULES =
      List.of(
          "cli",
          "benchmark",
          "server",
          "view",
          "mediator",
          "capture",
          "store",
          "source",
          "definition",
          "commitlog",
          "objectstorage",
          "storage",
          "planner",
          "rpc",
          "model");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .withImportOption(location -> !location.contains("docfed-test-support"))
          .importPackages("io.docfed");

  @Test
  void dependenciesPointDownTheModuleList() {
    classes().should().resideInAnyPackage(toPackagePatterns(MODULES)).check(CLASSES);
    for (int index = 1; index < MODULES.size(); index++) {
      noClasses()
          .that()
          .resideInAPackage("io.docfed." + MODULES.get(index) + "..")
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(toPackagePatterns(MODULES.subList(0, index)))
          .check(CLASSES);
    }
  }

  @Test
  void plannerAndModelUseNoNetworkAndNoRpc() {
    noClasses()
        .that()
        .resideInAnyPackage(toPackagePatterns(List.of("planner", "model")))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.channels..", "io.netty..", "io.docfed.rpc..")
        .check(CLASSES);
  }

  @Test
  void historyCheckerUsesNoEngineCode() {
    noClasses()
        .that()
        .resideInAPackage("io.docfed.benchmark.history..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPackagePatterns(MODULES.subList(2, MODULES.size())))
        .check(CLASSES);
  }

  @Test
  void engineSourcesDoNotMentionTheCustomsSchema() throws IOException {
    Pattern customsTerm = Pattern.compile("(?i)customs|dossier|tariff|hs_code");
    List<Path> engineFiles;
    try (Stream<Path> modules = Files.list(Path.of(".."))) {
      engineFiles = new ArrayList<>();
      for (Path module : modules.toList()) {
        Path sources = module.resolve("src/main/java");
        if (Files.isDirectory(sources)
            && !module.endsWith("docfed-cli")
            && !module.endsWith("docfed-benchmark")) {
          try (Stream<Path> files = Files.walk(sources)) {
            files.filter(Files::isRegularFile).forEach(engineFiles::add);
          }
        }
      }
    }
    assertThat(engineFiles).isNotEmpty();
    for (Path file : engineFiles) {
      assertThat(Files.readAllLines(file)).as("%s", file).noneMatch(customsTerm.asPredicate());
    }
  }

  private static String[] toPackagePatterns(List<String> modules) {
    return modules.stream().map(module -> "io.docfed." + module + "..").toArray(String[]::new);
  }
}
