package io.epochsync.core.model;

import org.jspecify.annotations.Nullable;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.function.BiConsumer;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.function.Function;
import java.util.List;

/**
 * Composes the method handles that write and read a record. The JVM compiles a composed handle as
 * one unit, so that no call reads reflective metadata.
 *
 * @param writer has the type {@code (T, ByteWriter)void}
 * @param reader has the type {@code (ByteReader)T}
 */
record RecordHandles(MethodHandle writer, MethodHandle reader) {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  /** Returns the handles of {@code ByteWriter.write<name>} and {@code ByteReader.<readerName>}. */
  static RecordHandles findPrimitive(String name, Class<?> parameterType, String readerName)
      throws ReflectiveOperationException {
    MethodHandle reader = LOOKUP.unreflect(ByteReader.class.getMethod(readerName));
    Class<?> type = reader.type().returnType();
    MethodHandle writer =
        LOOKUP.unreflect(ByteWriter.class.getMethod("write" + name, parameterType))
            .asType(MethodType.methodType(void.class, ByteWriter.class, type));
    return new RecordHandles(MethodHandles.permuteArguments(writer, getWriterType(type), 1, 0), reader);
  }

  static <T extends @Nullable Object> RecordHandles bindFunctions(BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder)
      throws ReflectiveOperationException {
    return new RecordHandles(
            LOOKUP.unreflect(BiConsumer.class.getMethod("accept", Object.class, Object.class)).bindTo(encoder),
            LOOKUP.unreflect(Function.class.getMethod("apply", Object.class)).bindTo(decoder))
        .castTo(Object.class);
  }

  /** Returns the handles of the record {@code type}, given those of each of its components. */
  static RecordHandles composeRecord(Class<?> type, List<RecordHandles> componentHandles)
      throws ReflectiveOperationException {
    MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, LOOKUP);
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] componentTypes = new Class<?>[components.length];
    MethodHandle[] readers = new MethodHandle[components.length];
    MethodHandle writer = MethodHandles.empty(getWriterType(type));
    for (int index = components.length - 1; index >= 0; index--) {
      componentTypes[index] = components[index].getType();
      RecordHandles handles = componentHandles.get(index).castTo(componentTypes[index]);
      MethodHandle accessor = lookup.unreflect(components[index].getAccessor());
      writer = MethodHandles.foldArguments(writer, MethodHandles.filterArguments(handles.writer, 0, accessor));
      readers[index] = handles.reader;
    }
    MethodHandle constructor = lookup.findConstructor(type, MethodType.methodType(void.class, componentTypes));
    // Filters run from left to right, each with the same reader.
    return new RecordHandles(
        writer,
        MethodHandles.permuteArguments(
            MethodHandles.filterArguments(constructor, 0, readers),
            MethodType.methodType(type, ByteReader.class),
            new int[components.length]));
  }

  RecordHandles castTo(Class<?> type) {
    return new RecordHandles(writer.asType(getWriterType(type)), reader.asType(MethodType.methodType(type, ByteReader.class)));
  }

  private static MethodType getWriterType(Class<?> type) {
    return MethodType.methodType(void.class, type, ByteWriter.class);
  }
}
