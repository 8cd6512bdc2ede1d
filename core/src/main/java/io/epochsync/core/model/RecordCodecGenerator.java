package io.epochsync.core.model;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MalformedDataException;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Generates the class that writes and reads the components of one record type. Every replica
 * decodes every command on its state thread, where reflection, boxing and call sites shared by all
 * records cost several times as much. See journal/push-cost.md.
 */
final class RecordCodecGenerator {
  private static final ClassDesc WRITER = describeClass(ByteWriter.class);
  private static final ClassDesc READER = describeClass(ByteReader.class);
  private static final ClassDesc ENCODER = describeClass(BiConsumer.class);
  private static final ClassDesc DECODER = describeClass(Function.class);
  private static final ClassDesc MALFORMED = describeClass(MalformedDataException.class);
  private static final MethodTypeDesc ACCEPT = MethodTypeDesc.of(CD_void, CD_Object, CD_Object);
  private static final MethodTypeDesc APPLY = MethodTypeDesc.of(CD_Object, CD_Object);
  private static final String ENCODERS_FIELD = "encoders";
  private static final String DECODERS_FIELD = "decoders";

  private final Class<?> type;
  private final List<RecordComponent> components;
  private final boolean isRow;
  private final ClassDesc recordClass;
  private final ClassDesc codecClass;

  private RecordCodecGenerator(Class<?> type, boolean isRow) {
    this.type = type;
    this.isRow = isRow;
    components = List.of(type.getRecordComponents());
    recordClass = describeClass(type);
    codecClass = ClassDesc.of(type.getName() + "$Codec");
  }

  /**
   * Returns an object that is both the encoder, a {@link BiConsumer}, and the decoder, a {@link
   * Function}. The arrays have the codecs of the components.
   *
   * @param isRow whether nullable components read as null at the end of the input
   */
  static Object generateCodec(
      Class<?> type, boolean isRow, BiConsumer<?, ?>[] encoders, Function<?, ?>[] decoders) {
    byte[] bytecode = new RecordCodecGenerator(type, isRow).buildClass();
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .defineHiddenClass(bytecode, true, MethodHandles.Lookup.ClassOption.NESTMATE)
          .lookupClass()
          .getConstructor(BiConsumer[].class, Function[].class)
          .newInstance(encoders, decoders);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot define the codec of " + type, e);
    }
  }

  private byte[] buildClass() {
    return ClassFile.of()
        .build(
            codecClass,
            builder -> {
              builder.withInterfaceSymbols(ENCODER, DECODER);
              addConstructor(builder);
              builder.withMethodBody("accept", ACCEPT, ClassFile.ACC_PUBLIC, this::emitEncoder);
              builder.withMethodBody("apply", APPLY, ClassFile.ACC_PUBLIC, this::emitDecoder);
            });
  }

  private void addConstructor(ClassBuilder builder) {
    builder
        .withField(ENCODERS_FIELD, ENCODER.arrayType(), ClassFile.ACC_FINAL)
        .withField(DECODERS_FIELD, DECODER.arrayType(), ClassFile.ACC_FINAL)
        .withMethodBody(
            INIT_NAME,
            MethodTypeDesc.of(CD_void, ENCODER.arrayType(), DECODER.arrayType()),
            ClassFile.ACC_PUBLIC,
            code -> {
              code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
              code.aload(0).aload(1).putfield(codecClass, ENCODERS_FIELD, ENCODER.arrayType());
              code.aload(0).aload(2).putfield(codecClass, DECODERS_FIELD, DECODER.arrayType());
              code.return_();
            });
  }

  private void emitEncoder(CodeBuilder code) {
    int recordSlot = code.allocateLocal(TypeKind.REFERENCE);
    int writerSlot = code.allocateLocal(TypeKind.REFERENCE);
    code.aload(1).checkcast(recordClass).astore(recordSlot);
    code.aload(2).checkcast(WRITER).astore(writerSlot);
    for (int index = 0; index < components.size(); index++) {
      RecordComponent component = components.get(index);
      Class<?> componentType = component.getType();
      TypeKind kind = TypeKind.from(componentType);
      int valueSlot = code.allocateLocal(kind);
      code.aload(recordSlot)
          .invokevirtual(
              recordClass, component.getName(), MethodTypeDesc.of(describeClass(componentType)))
          .storeLocal(kind, valueSlot);
      if (componentType == boolean.class) {
        emitWrite(code.aload(writerSlot).iload(valueSlot), "writeBoolean", CD_boolean);
      } else if (componentType.isPrimitive()) {
        code.aload(writerSlot).loadLocal(kind, valueSlot);
        emitWrite(componentType == int.class ? code.i2l() : code, "writeVarint", CD_long);
      } else {
        emitObjectWrite(code, index, valueSlot, writerSlot);
      }
    }
    code.return_();
  }

  private void emitObjectWrite(CodeBuilder code, int index, int valueSlot, int writerSlot) {
    Label end = code.newLabel();
    if (isNullable(components.get(index))) {
      Label present = code.newLabel();
      code.aload(valueSlot).ifnonnull(present);
      emitWrite(code.aload(writerSlot).iconst_0(), "writeBoolean", CD_boolean);
      code.goto_(end).labelBinding(present);
      emitWrite(code.aload(writerSlot).iconst_1(), "writeBoolean", CD_boolean);
    }
    code.aload(0).getfield(codecClass, ENCODERS_FIELD, ENCODER.arrayType());
    code.loadConstant(index).aaload().aload(valueSlot).aload(writerSlot);
    code.invokeinterface(ENCODER, "accept", ACCEPT).labelBinding(end);
  }

  private void emitDecoder(CodeBuilder code) {
    int readerSlot = code.allocateLocal(TypeKind.REFERENCE);
    code.aload(1).checkcast(READER).astore(readerSlot);
    int[] valueSlots = new int[components.size()];
    for (int index = 0; index < valueSlots.length; index++) {
      Class<?> componentType = components.get(index).getType();
      if (componentType == boolean.class) {
        emitRead(code, readerSlot, "readBoolean", CD_boolean);
      } else if (componentType == int.class) {
        emitRead(code, readerSlot, "readVarintAsInt", CD_int);
      } else if (componentType == long.class) {
        emitRead(code, readerSlot, "readVarint", CD_long);
      } else {
        emitObjectRead(code, index, readerSlot);
      }
      valueSlots[index] = code.allocateLocal(TypeKind.from(componentType));
      code.storeLocal(TypeKind.from(componentType), valueSlots[index]);
    }
    emitConstruction(code, valueSlots);
  }

  private void emitObjectRead(CodeBuilder code, int index, int readerSlot) {
    RecordComponent component = components.get(index);
    Label end = code.newLabel();
    if (isNullable(component)) {
      Label absent = code.newLabel();
      if (isRow) {
        emitRead(code, readerSlot, "hasRemaining", CD_boolean).ifeq(absent);
      }
      Label present = code.newLabel();
      emitRead(code, readerSlot, "readBoolean", CD_boolean).ifne(present);
      code.labelBinding(absent).aconst_null().goto_(end).labelBinding(present);
    }
    code.aload(0).getfield(codecClass, DECODERS_FIELD, DECODER.arrayType());
    code.loadConstant(index).aaload().aload(readerSlot).invokeinterface(DECODER, "apply", APPLY);
    code.checkcast(describeClass(component.getType())).labelBinding(end);
  }

  /** A constructor that rejects its arguments has got malformed data. */
  private void emitConstruction(CodeBuilder code, int[] valueSlots) {
    Label start = code.newBoundLabel();
    code.new_(recordClass).dup();
    for (int index = 0; index < valueSlots.length; index++) {
      code.loadLocal(TypeKind.from(components.get(index).getType()), valueSlots[index]);
    }
    List<ClassDesc> parameters =
        components.stream().map(component -> describeClass(component.getType())).toList();
    code.invokespecial(recordClass, INIT_NAME, MethodTypeDesc.of(CD_void, parameters)).areturn();

    Label handler = code.newBoundLabel();
    int causeSlot = code.allocateLocal(TypeKind.REFERENCE);
    code.astore(causeSlot).new_(MALFORMED).dup();
    code.ldc("invalid components of " + type.getSimpleName()).aload(causeSlot);
    code.invokespecial(MALFORMED, INIT_NAME, MethodTypeDesc.of(CD_void, CD_String, CD_Throwable));
    code.athrow().exceptionCatch(start, handler, handler, describeClass(RuntimeException.class));
  }

  private static void emitWrite(CodeBuilder code, String method, ClassDesc parameter) {
    code.invokevirtual(WRITER, method, MethodTypeDesc.of(WRITER, parameter)).pop();
  }

  private static CodeBuilder emitRead(
      CodeBuilder code, int readerSlot, String method, ClassDesc result) {
    return code.aload(readerSlot).invokevirtual(READER, method, MethodTypeDesc.of(result));
  }

  private static boolean isNullable(RecordComponent component) {
    return component.getAnnotatedType().isAnnotationPresent(Nullable.class);
  }

  private static ClassDesc describeClass(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
