package io.epochsync.core.model;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationCodec;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.ScratchArray;
import io.epochsync.protocol.Tag;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The binary codec of commands, messages and rows, derived from their record declarations.
 *
 * <p>A record is its components in order. A sealed interface is the two-byte {@link Tag} of the
 * implementation, and then that record. An enum is the tag of its constant. Names are not part of
 * the format, but any change to the types or the order of components changes it. The exception is a
 * nullable component at the end of a row, which reads as null from a row that was written without
 * it. Thread-safe.
 */
public final class RecordCodec<T> {
  private static final Map<Class<?>, RecordCodec<?>> BASIC_CODECS =
      Map.of(
          long.class, create((value, writer) -> writer.writeVarint(value), ByteReader::readVarint),
          int.class,
              create((value, writer) -> writer.writeVarint(value), ByteReader::readVarintAsInt),
          boolean.class,
              create((value, writer) -> writer.writeBoolean(value), ByteReader::readBoolean),
          String.class,
              create((value, writer) -> writer.writeString(value), ByteReader::readString),
          byte[].class, create((value, writer) -> writer.writeBytes(value), ByteReader::readBytes),
          Operations.class, RecordCodec.<Operations>create(Operations::write, Operations::read),
          Conflict.class, RecordCodec.<Conflict>create(Conflict::write, Conflict::read),
          Mutation.class, create(MutationCodec::writeMutation, MutationCodec::readMutation));

  private static final ClassValue<RecordCodec<Object>> NESTED_RECORD_CODECS =
      new ClassValue<>() {
        @Override
        protected RecordCodec<Object> computeValue(Class<?> type) {
          return createRecordCodec(type, false);
        }
      };

  private static final ScratchArray ENCODING = new ScratchArray();
  private static final int MIN_SCRATCH_BYTES = 32 << 10;
  private static final int MAX_VARIANT_TAG = 0xFFFF;

  private final BiConsumer<T, ByteWriter> encoder;
  private final Function<ByteReader, T> decoder;

  /** A class with its own encoding, which its public constant {@code DECODER} reads. */
  public interface SelfEncoding {
    void write(ByteWriter writer);
  }

  private RecordCodec(BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
    this.encoder = encoder;
    this.decoder = decoder;
  }

  /** Returns the codec of a record or of a sealed interface of records. Keep it in a constant. */
  @SuppressWarnings("unchecked") // createCodec returns the codec of the given type.
  public static <T> RecordCodec<T> of(Class<T> type) {
    return (RecordCodec<T>)
        (isPlainRecord(type) ? createRecordCodec(type, true) : createCodec(type));
  }

  public void write(T value, ByteWriter writer) {
    encoder.accept(value, writer);
  }

  public T read(ByteReader reader) {
    return decoder.apply(reader);
  }

  public byte[] encode(T value) {
    ByteWriter writer = ENCODING.acquireWriter(MIN_SCRATCH_BYTES);
    write(value, writer);
    return writer.toByteArray();
  }

  public T decode(byte[] bytes) {
    return read(new ByteReader(bytes));
  }

  /** Throws unless each constant of the enum {@code type} has its ordinal as its {@link Tag}. */
  public static void checkEnumTags(Class<?> type) {
    List<String> names =
        Arrays.stream(type.getEnumConstants()).map(value -> ((Enum<?>) value).name()).toList();
    for (Field field : type.getFields()) {
      Tag tag = field.getAnnotation(Tag.class);
      int ordinal = names.indexOf(field.getName());
      if (field.isEnumConstant() && (tag == null || tag.value() != ordinal)) {
        throw new IllegalArgumentException(
            type.getName()
                + "."
                + field.getName()
                + " has the ordinal "
                + ordinal
                + " and "
                + (tag == null ? "no @Tag" : "@Tag(" + tag.value() + ")")
                + "; annotate each constant, and append new ones");
      }
    }
  }

  /** Appends the bytes with which each value of the variant that has {@code tag} starts. */
  public static ByteWriter writeTag(int tag, ByteWriter writer) {
    return writer.writeByte(tag >> 8).writeByte(tag);
  }

  public static int getVariantTag(Class<?> variant) {
    Tag tag = variant.getAnnotation(Tag.class);
    if (tag == null || tag.value() < 0 || tag.value() > MAX_VARIANT_TAG) {
      throw new IllegalArgumentException(variant + " needs a @Tag from 0 to " + MAX_VARIANT_TAG);
    }
    return tag.value();
  }

  private static boolean isPlainRecord(Class<?> type) {
    return type.isRecord()
        && !BASIC_CODECS.containsKey(type)
        && !SelfEncoding.class.isAssignableFrom(type);
  }

  private static <T> RecordCodec<T> create(
      BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
    return new RecordCodec<>(encoder, decoder);
  }

  @SuppressWarnings("unchecked") // Each branch builds the codec of the given type.
  private static RecordCodec<Object> createCodec(Class<?> type) {
    RecordCodec<?> basic = BASIC_CODECS.get(MethodType.methodType(type).unwrap().returnType());
    if (basic != null) {
      return (RecordCodec<Object>) basic;
    }
    if (SelfEncoding.class.isAssignableFrom(type)) {
      return createSelfCodec(type);
    }
    if (type.isEnum()) {
      checkEnumTags(type);
      Object[] values = type.getEnumConstants();
      return create(
          (value, writer) -> writer.writeEnum((Enum<?>) value),
          reader -> values[reader.readBoundedInt(values.length - 1)]);
    }
    if (type.isSealed()) {
      return createUnionCodec(type);
    }
    if (type.isRecord()) {
      return NESTED_RECORD_CODECS.get(type);
    }
    throw new IllegalArgumentException(type + " has no codec");
  }

  @SuppressWarnings("unchecked") // The only parameterized type is List.
  private static RecordCodec<Object> createCodec(AnnotatedType type) {
    if (type instanceof AnnotatedParameterizedType listType
        && ((ParameterizedType) type.getType()).getRawType() == List.class) {
      RecordCodec<Object> element = createCodec(listType.getAnnotatedActualTypeArguments()[0]);
      return create(
          (value, writer) -> writer.writeList((List<Object>) value, element.encoder),
          reader -> reader.readList(element.decoder));
    }
    return createCodec((Class<?>) type.getType());
  }

  @SuppressWarnings("unchecked") // SelfEncoding requires a constant of this type.
  private static RecordCodec<Object> createSelfCodec(Class<?> type) {
    try {
      return create(
          (value, writer) -> ((SelfEncoding) value).write(writer),
          (Function<ByteReader, Object>) type.getField("DECODER").get(null));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type + " has no public constant DECODER", e);
    }
  }

  /** A search of a few variants is faster than a hash lookup. */
  private static RecordCodec<Object> createUnionCodec(Class<?> type) {
    record Variant(Class<?> type, int tag, RecordCodec<Object> codec) {}
    Variant[] variants =
        Arrays.stream(type.getPermittedSubclasses())
            .map(subclass -> new Variant(subclass, getVariantTag(subclass), createCodec(subclass)))
            .toArray(Variant[]::new);
    if (Arrays.stream(variants).map(Variant::tag).distinct().count() < variants.length) {
      throw new IllegalArgumentException("the tags of " + type + " are not unique");
    }
    return create(
        (value, writer) -> {
          int index = 0;
          while (variants[index].type != value.getClass()) {
            index++;
          }
          Variant variant = variants[index];
          variant.codec.write(value, writeTag(variant.tag, writer));
        },
        reader -> {
          int tag = reader.readByte() << 8 | reader.readByte();
          for (Variant variant : variants) {
            if (variant.tag == tag) {
              return variant.codec.read(reader);
            }
          }
          throw new MalformedDataException("unknown tag " + tag + " of " + type.getSimpleName());
        });
  }

  @SuppressWarnings("unchecked") // The generated class implements both interfaces for the type.
  private static RecordCodec<Object> createRecordCodec(Class<?> type, boolean isRow) {
    RecordComponent[] components = type.getRecordComponents();
    List<RecordCodec<Object>> codecs = new ArrayList<>();
    for (RecordComponent component : components) {
      boolean endsRow = isRow && codecs.size() == components.length - 1;
      codecs.add(
          endsRow && isPlainRecord(component.getType())
              ? createRecordCodec(component.getType(), true)
              : createCodec(component.getAnnotatedType()));
    }
    Object generated =
        RecordCodecGenerator.generateCodec(
            type,
            isRow,
            codecs.stream().map(codec -> codec.encoder).toArray(BiConsumer<?, ?>[]::new),
            codecs.stream().map(codec -> codec.decoder).toArray(Function<?, ?>[]::new));
    return create(
        (BiConsumer<Object, ByteWriter>) generated, (Function<ByteReader, Object>) generated);
  }
}
