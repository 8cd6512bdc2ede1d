package io.epochsync.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.DecidedWrites;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.Tag;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Pins the declarations from which {@link RecordCodec} derives the formats of log entries, rows and
 * cursors. After a deliberate change, which needs a new format version once clusters hold data, run
 * this test with {@code -DupdateStoredFormat}.
 */
final class StoredFormatTest {
  private static final Path SOURCE_DIRECTORY = Path.of("src/main/java");
  private static final Path GOLDEN_FILE = Path.of("src/test/resources/stored-format.txt");

  private final Map<String, String> descriptions = new TreeMap<>();

  @Test
  void declarationsMatchTheGoldenFile() throws IOException, ClassNotFoundException {
    for (String className : listClassNames()) {
      for (var field : Class.forName(className).getDeclaredFields()) {
        if (field.getType() == RecordCodec.class) {
          describeType(field.getGenericType());
        }
      }
    }
    describeType(Table.class);
    describeType(DecidedWrites.Form.class);
    describeType(JournalEntry.Kind.class);
    if (Boolean.getBoolean("updateStoredFormat")) {
      Files.write(GOLDEN_FILE, descriptions.values());
    }
    assertThat(descriptions.values())
        .as("the stored format; -DupdateStoredFormat accepts a deliberate change")
        .containsExactlyElementsOf(Files.readAllLines(GOLDEN_FILE));
  }

  private static List<String> listClassNames() throws IOException {
    try (Stream<Path> paths = Files.walk(SOURCE_DIRECTORY)) {
      return paths
          .map(path -> SOURCE_DIRECTORY.relativize(path).toString().replaceAll("[/\\\\]", "."))
          .filter(name -> name.matches("[\\w.]+\\.java"))
          .map(name -> name.substring(0, name.lastIndexOf('.')))
          .toList();
    }
  }

  private void describeType(Type type) {
    if (type instanceof ParameterizedType parameterized) {
      Stream.of(parameterized.getActualTypeArguments()).forEach(this::describeType);
    } else if (type instanceof Class<?> declared && declared.isEnum()) {
      addDescription(declared, Stream.of(declared.getEnumConstants()).map(Object::toString));
    } else if (type instanceof Class<?> declared && declared.isSealed()) {
      addDescription(
          declared,
          Stream.of(declared.getPermittedSubclasses())
              .map(StoredFormatTest::describeVariant)
              .sorted());
      Stream.of(declared.getPermittedSubclasses()).forEach(this::describeType);
    } else if (type instanceof Class<?> declared && declared.isRecord()) {
      addDescription(
          declared,
          Stream.of(declared.getRecordComponents()).map(StoredFormatTest::describeComponent));
      Stream.of(declared.getRecordComponents())
          .forEach(component -> describeType(component.getGenericType()));
    }
  }

  private void addDescription(Class<?> type, Stream<String> members) {
    descriptions.put(
        type.getName(), formatName(type) + members.collect(Collectors.joining(", ", "(", ")")));
  }

  private static String describeVariant(Class<?> variant) {
    return "%s=0x%04X".formatted(variant.getSimpleName(), variant.getAnnotation(Tag.class).value());
  }

  private static String describeComponent(RecordComponent component) {
    boolean isNullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    return formatName(component.getGenericType()) + (isNullable ? "? " : " ") + component.getName();
  }

  private static String formatName(Type type) {
    return type.getTypeName().replaceAll("[a-z]+\\.", "").replace('$', '.');
  }
}
