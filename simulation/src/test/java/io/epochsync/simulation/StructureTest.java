package io.epochsync.simulation;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.Tag;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks rules that span modules, here because this module depends on all of the server's. */
final class StructureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(
              location -> !location.contains("test-classes") && !location.contains("-tests.jar"))
          .importPackages("io.epochsync.protocol", "io.epochsync.core", "io.epochsync.cluster");

  @Test
  void packagesHaveNoDependencyCycle() {
    slices().matching("io.epochsync.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  /** Handwritten codecs write ordinals, so {@link RecordCodec} does not see all tagged enums. */
  @Test
  void tagOfEachEnumConstantIsItsOrdinal() {
    List<JavaClass> taggedEnums =
        CLASSES.stream()
            .filter(JavaClass::isEnum)
            .filter(
                type ->
                    type.getFields().stream().anyMatch(field -> field.isAnnotatedWith(Tag.class)))
            .toList();

    assertThat(taggedEnums)
        .isNotEmpty()
        .allSatisfy(type -> RecordCodec.checkEnumTags(type.reflect()));
  }
}
