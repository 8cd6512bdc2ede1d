package io.epochsync.core.model;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operations;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The binary codec of commands, messages and rows, derived from their record declarations.
 *
 * <p>A record is its components in order. A sealed interface is a two-byte hash of the simple name
 * of the implementation, and then that record. Renaming such a record, or changing its components,
 * therefore changes the storage format. Thread-safe.
 */
public final class RecordCodec<T> {
  private final MethodHandle encoder;
  private final MethodHandle decoder;


  private RecordCodec(RecordHandles handles) {
    RecordHandles erased = handles.castTo(Object.class);
    encoder = erased.writer();
    decoder = erased.reader();
  }

  /** Returns the codec of a record or of a sealed interface of records. Keep it in a constant. */
  public static <T> RecordCodec<T> of(Class<T> type) {
    try {
      return new RecordCodec<>(createHandles(type));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot access the components of " + type, e);
    }
  }

  public void write(T value, ByteWriter writer) {
    try {
      encoder.invokeExact(value, writer);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("an accessor threw a checked exception", e);
    }
  }

  @SuppressWarnings("unchecked") // The decoder was composed for T.
  public T read(ByteReader reader) {
    try {
      return (T) decoder.invokeExact(reader);
    } catch (MalformedDataException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new MalformedDataException("a record has invalid components", e);
    }
  }

  public byte[] encode(T value) {
    ByteWriter writer = new ByteWriter(192);
    write(value, writer);
    return writer.toByteArray();
  }

  public T decode(byte[] bytes) {
    return read(new ByteReader(bytes));
  }

  private static RecordHandles createHandles(Class<?> type) throws ReflectiveOperationException {
    if (type == long.class || type == Long.class) {
      return RecordHandles.findPrimitive("Varint", long.class, "readVarint");
    } else if (type == int.class || type == Integer.class) {
      return RecordHandles.findPrimitive("Varint", long.class, "readVarintAsInt");
    } else if (type == boolean.class) {
      return RecordHandles.findPrimitive("Boolean", type, "readBoolean");
    } else if (type == String.class) {
      return RecordHandles.findPrimitive("String", type, "readString");
    } else if (type == byte[].class) {
      return RecordHandles.findPrimitive("Bytes", type, "readBytes");
    } else if (type == Operations.class) {
      return RecordHandles.<Operations>bindFunctions(Operations::write, Operations::read);
    } else if (type == Mutation.class) {
      return RecordHandles.bindFunctions(RecordCodec::writeMutation, RecordCodec::readMutation);
    } else if (type.isEnum()) {
      Enum<?>[] values = (Enum<?>[]) type.getEnumConstants();
      return RecordHandles.<Enum<?>>bindFunctions(
          (value, writer) -> writer.writeEnum(value), reader -> values[reader.readBoundedInt(values.length - 1)]);
    } else if (type.isSealed()) {
      return createUnionHandles(type);
    } else if (type.isRecord()) {
      List<RecordHandles> components = new ArrayList<>();
      for (RecordComponent component : type.getRecordComponents()) {
        AnnotatedType componentType = component.getAnnotatedType();
        RecordHandles handles = createHandles(componentType);
        components.add(componentType.isAnnotationPresent(Nullable.class) ? createNullableHandles(handles) : handles);
      }
      return RecordHandles.composeRecord(type, components);
    }
    throw new IllegalArgumentException(type + " has no codec");
  }

  private static RecordHandles createHandles(AnnotatedType type) throws ReflectiveOperationException {
    if (type instanceof AnnotatedParameterizedType listType
        && ((ParameterizedType) type.getType()).getRawType() == List.class) {
      RecordCodec<Object> element = new RecordCodec<>(createHandles(listType.getAnnotatedActualTypeArguments()[0]));
      return RecordHandles.bindFunctions(element::writeList, element::readList);
    }
    return createHandles((Class<?>) type.getType());
  }

  private static RecordHandles createNullableHandles(RecordHandles handles) throws ReflectiveOperationException {
    RecordCodec<Object> codec = new RecordCodec<>(handles);
    return RecordHandles.<@Nullable Object>bindFunctions(
        (value, writer) -> {
          writer.writeBoolean(value != null);
          if (value != null) {
            codec.write(value, writer);
          }
        },
        reader -> reader.readBoolean() ? codec.read(reader) : null);
  }

  private static RecordHandles createUnionHandles(Class<?> type) throws ReflectiveOperationException {
    Class<?>[] subclasses = type.getPermittedSubclasses();
    int[] tags = Arrays.stream(subclasses).mapToInt(subclass -> subclass.getSimpleName().hashCode() & 0xFFFF).toArray();
    if (Arrays.stream(tags).distinct().count() < tags.length) {
      throw new IllegalArgumentException("two records of " + type + " have the same tag");
    }
    List<RecordCodec<Object>> codecs = new ArrayList<>();
    for (Class<?> subclass : subclasses) {
      codecs.add(new RecordCodec<>(createHandles(subclass)));
    }
    return RecordHandles.bindFunctions(
        (value, writer) -> {
          int index = Arrays.asList(subclasses).indexOf(value.getClass());
          codecs.get(index).write(value, writer.writeByte(tags[index] >> 8).writeByte(tags[index]));
        },
        reader -> {
          int tag = reader.readByte() << 8 | reader.readByte();
          for (int index = 0; index < tags.length; index++) {
            if (tags[index] == tag) {
              return codecs.get(index).read(reader);
            }
          }
          throw new MalformedDataException("unknown tag " + tag + " of " + type.getSimpleName());
        });
  }

  private void writeList(List<T> values, ByteWriter writer) {
    writer.writeList(values, this::write);
  }

  private List<T> readList(ByteReader reader) {
    return reader.readList(this::read);
  }

    private static void writeMutation(Mutation mutation, ByteWriter writer) {
    mutation.operations().write(writer.writeString(mutation.key()).writeString(mutation.patient()));
    writer.writeSignedVarint(mutation.baseVersion()).writeBoolean(mutation.holdOnConflict());
  }

  /** Leaves out {@code team} and {@code createPatient}, which only routing uses. */
  private static Mutation readMutation(ByteReader reader) {
    return new Mutation(
        reader.readString(),
        reader.readString(),
        Operations.read(reader),
        reader.readSignedVarint(),
        null,
        reader.readBoolean(),
        false);
  }
}
