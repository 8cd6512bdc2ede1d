package io.epochsync.cli.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochsync.cluster.control.state.CacheContent;
import io.epochsync.cluster.control.state.FeatureLevelRecord;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.log.Configuration;
import io.epochsync.consensus.log.Entry;
import io.epochsync.core.command.DecidedWrites;
import io.epochsync.core.command.Decision;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.patient.PackedKey;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.platform.commons.support.ReflectionSupport;

/** Creates values of a format from its declarations, and describes decoded ones. */
final class Samples {
  private static final Operations OPERATIONS =
      Operations.of(
          Operation.create("visit", Field.of("note", "\"text\""), Field.of("pulse", "64")),
          new Operation(
              Operation.Kind.UPDATE,
              "chart",
              List.of(Field.of("doses", "[1.5,null]")),
              List.of("plan")),
          Operation.delete("order"));

  /** The types whose components cannot have arbitrary values. */
  private static final Map<Class<?>, List<Object>> SPECIAL_SAMPLES =
      Map.of(
          Operations.class,
          List.of(OPERATIONS),
          PackedKey.class,
          List.of(PackedKey.of("key"), PackedKey.of("04000000-0000-7000-8000-000000000001")),
          CacheContent.class,
          List.of(new CacheContent(4, 2, 3, new byte[] {0}, "restore")),
          Entry.class,
          List.of(
              new Entry(2, Entry.Kind.COMMAND, new byte[] {7}),
              new Entry(3, Entry.Kind.LEADER, new byte[0]),
              Entry.createConfiguration(
                  4, new Configuration(5, List.of(new Member(6, 7)), List.of(new Member(8, 9))))),
          FeatureLevelRecord.class,
          List.of(new FeatureLevelRecord(FeatureLevel.LATEST)));

  private Samples() {}

  /** Returns values of {@code type} that have every variant, constant and component among them. */
  static List<Object> createSamples(Type type) {
    return createSamples(type, "value");
  }

  /**
   * Returns the text of {@code value}, and adds the variants, constants and components that it has
   * to {@code parts}. A null component is omitted, so that appending one changes no description.
   */
  static String describeValue(Object value, Set<String> parts) {
    return switch (value) {
      case byte[] bytes -> HexFormat.of().formatHex(bytes);
      case Enum<?> constant -> {
        parts.add(formatName(constant.getDeclaringClass()) + "." + constant.name());
        yield constant.name();
      }
      case Collection<?> elements ->
          elements.stream().map(element -> describeValue(element, parts)).toList().toString();
      case Map<?, ?> map -> describeValue(new TreeMap<>(map).entrySet(), parts);
      case Map.Entry<?, ?> entry -> entry.getKey() + "=" + describeValue(entry.getValue(), parts);
      case Operations operations -> describeValue(operations.decode(), parts);
      case Observation observation -> describeValue(observation.getNode(createInt("id")), parts);
      case Record record -> describeRecord(record, parts);
      case RecordCodec.SelfEncoding encoded ->
          describeValue(ByteWriter.encodeExactly(encoded::write), parts);
      default -> value.toString();
    };
  }

  static String formatName(Type type) {
    return type.getTypeName().replaceAll("\\b[a-z]+\\.", "").replace('$', '.');
  }

  private static String describeRecord(Record record, Set<String> parts) {
    String name = formatName(record.getClass());
    parts.add(name);
    StringJoiner text = new StringJoiner(", ", record.getClass().getSimpleName() + "(", ")");
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      Object value = ReflectionSupport.invokeMethod(component.getAccessor(), record);
      if (value != null) {
        String description = describeValue(value, parts);
        text.add(component.getName() + "=" + description);
        if (!description.matches("false|\\[]")) {
          parts.add(name + "." + component.getName());
        }
      }
    }
    return text.toString();
  }

  /** A number or text depends on {@code name}, so that two components rarely have equal ones. */
  private static List<Object> createSamples(Type type, String name) {
    if (type instanceof ParameterizedType container) {
      Type[] types = container.getActualTypeArguments();
      return createSamples(types[types.length - 1], name).stream()
          .map(
              element ->
                  container.getRawType() == Map.class
                      ? Map.of(createSamples(types[0], name).getFirst(), element)
                      : container.getRawType() == Set.class ? Set.of(element) : List.of(element))
          .toList();
    }
    Class<?> declared = MethodType.methodType((Class<?>) type).unwrap().returnType();
    int hash = Math.floorMod(name.hashCode(), 1_000_000);
    if (SPECIAL_SAMPLES.containsKey(declared)) {
      return SPECIAL_SAMPLES.get(declared);
    } else if (declared == DecidedWrites.class) {
      return List.of(createDecidedWrites());
    } else if (declared == Observation.class) {
      return createSamples(Observation.Node.class).stream()
          .<Object>map(node -> new Observation(List.of((Observation.Node) node)))
          .toList();
    } else if (declared == long.class) {
      return List.of(1_000L + hash);
    } else if (declared == int.class) {
      return List.of(createInt(name));
    } else if (declared == boolean.class) {
      return List.of(hash % 2 == 0, hash % 2 != 0);
    } else if (declared == String.class) {
      return List.of(name);
    } else if (declared == byte[].class) {
      return List.of((Object) name.getBytes(UTF_8));
    } else if (declared.isEnum()) {
      return List.of((Object[]) declared.getEnumConstants());
    } else if (declared.isSealed()) {
      return Stream.of(declared.getPermittedSubclasses())
          .flatMap(variant -> createSamples(variant, name).stream())
          .toList();
    } else if (declared.isRecord()) {
      return createRecords(declared);
    }
    throw new IllegalArgumentException(declared + " needs an entry in SPECIAL_SAMPLES");
  }

  private static int createInt(String name) {
    return 2 + Math.floorMod(name.hashCode(), 250);
  }

  /** The last record has null for each nullable component. */
  private static List<Object> createRecords(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    List<List<Object>> columns =
        Stream.of(components)
            .map(component -> createSamples(component.getGenericType(), component.getName()))
            .toList();
    int count = columns.stream().mapToInt(List::size).max().orElse(1);
    List<Object> records = new ArrayList<>();
    for (int row = 0; row <= count; row++) {
      Object[] arguments = new Object[components.length];
      for (int index = 0; index < arguments.length; index++) {
        boolean isNull =
            row == count
                && components[index].getAnnotatedType().isAnnotationPresent(Nullable.class);
        arguments[index] = isNull ? null : columns.get(index).get(row % columns.get(index).size());
      }
      records.add(createRecord(type, arguments));
    }
    return records;
  }

  private static Object createRecord(Class<?> type, Object[] arguments) {
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Stream.of(type.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException error) {
      throw new IllegalArgumentException(type + " needs an entry in SPECIAL_SAMPLES", error);
    }
  }

  private static DecidedWrites createDecidedWrites() {
    List<Decision> decisions =
        Stream.of(Decision.class.getPermittedSubclasses())
            .map(variant -> (Decision) createSamples(variant).getFirst())
            .toList();
    int count = decisions.size();
    return DecidedWrites.encode(
        Collections.nCopies(count, Mutation.of("key", "patient", OPERATIONS)),
        new PackedKey[count],
        decisions,
        new PatientCopy[count]);
  }
}
