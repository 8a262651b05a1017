package io.stagger.testing;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.ObjectInputStream;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModuleDependenciesTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.stagger");

  @ParameterizedTest
  @CsvSource({
    "api, api",
    "files, files",
    "algorithms, api",
    "formats, api files",
    "transport, api files",
    "storage, api files transport",
    "generator, api formats",
    "reference, api formats",
    "client, api formats transport.security",
    "worker, api formats storage transport",
    "coordinator, api files client formats storage transport"
  })
  void dependenciesPointDownward(String module, String allowedModules) {
    String[] allowedPackages =
        Pattern.compile(" ")
            .splitAsStream(module + " " + allowedModules)
            .map(name -> "io.stagger." + name + "..")
            .toArray(String[]::new);
    classes()
        .that()
        .resideInAPackage("io.stagger." + module + "..")
        .should()
        .onlyDependOnClassesThat(
            resideOutsideOfPackage("io.stagger..").or(resideInAnyPackage(allowedPackages)))
        .check(CLASSES);
  }

  @Test
  void protocolClassesUseOnlyTheInjectedClock() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.stagger.worker..",
            "io.stagger.coordinator.core..",
            "io.stagger.coordinator.metadata..")
        .and()
        .resideOutsideOfPackage("io.stagger.worker.server..")
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(CLASSES);
  }

  @Test
  void stagesSendAndComputeOnlyThroughTheRuntimeCore() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "io.stagger.worker.node", "io.stagger.worker.runtime", "io.stagger.worker.stage")
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "sends or computes through StageContext",
                access ->
                    access.getTargetOwner().getSimpleName().matches("Stage(Context|Links|Threads)")
                        && access.getName().matches("send|compute|runBlocking")))
        .check(CLASSES);
  }

  @Test
  void nothingUsesJavaSerialization() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .areAssignableTo(ObjectInputStream.class)
        .check(CLASSES);
  }
}
