package io.epochsync.cli.upgrade;

import io.epochsync.backup.archive.Segment;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.log.Encoding;
import io.epochsync.consensus.peer.PeerMessage;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Tag;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * A stored or peer format, with values that together have every variant and component.
 *
 * <p>{@link #findFormats} finds each {@link RecordCodec} and {@link PartitionCall} constant, each
 * enum with tags, and each record of {@code cluster} and {@code consensus} with a static decoder.
 */
record Format(
    List<Object> samples, Function<Object, byte[]> encoder, Function<byte[], Object> decoder) {
  private static final List<String> MODULES =
      List.of("protocol", "core", "consensus", "cluster", "backup", "server");

  /** Returns the formats by name. */
  static Map<String, Format> findFormats() throws IOException, ReflectiveOperationException {
    Map<String, Format> formats = new TreeMap<>();
    for (Class<?> type : listClasses()) {
      for (Field field : type.getDeclaredFields()) {
        addConstant(field, formats);
      }
      if (type.isEnum()
          && Stream.of(type.getFields()).anyMatch(field -> field.isAnnotationPresent(Tag.class))) {
        formats.put(Samples.formatName(type), createCodecFormat(RecordCodec.of(type), type));
      } else if (type.getName().matches("io\\.epochsync\\.(cluster|consensus)\\..*")) {
        findHandwrittenFormat(type)
            .ifPresent(found -> formats.put(Samples.formatName(type), found));
      }
    }
    formats.put("LogEntry", createEntryFormat());
    formats.put("PeerMessage", createMessageFormat());
    formats.put("LogRecord", createLogRecordFormat());
    formats.put("Segment", createSegmentFormat());
    formats.put("RpcTypes", createRequestTypeFormat());
    return formats;
  }

  private static List<Class<?>> listClasses() throws IOException, ClassNotFoundException {
    List<Class<?>> classes = new ArrayList<>();
    for (String module : MODULES) {
      Path directory = Path.of("..", module, "src/main/java");
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted().toList()) {
          String name = directory.relativize(path).toString().replace('/', '.');
          if (name.matches("[\\w.]+\\.java")) {
            classes.add(loadClass(name.substring(0, name.lastIndexOf('.'))));
          }
        }
      }
    }
    for (int index = 0; index < classes.size(); index++) {
      classes.addAll(List.of(classes.get(index).getDeclaredClasses()));
    }
    return classes;
  }

  private static Class<?> loadClass(String name) throws ClassNotFoundException {
    return Class.forName(name, false, Format.class.getClassLoader());
  }

  private static void addConstant(Field field, Map<String, Format> formats)
      throws IllegalAccessException {
    if (!Modifier.isStatic(field.getModifiers())
        || !(field.getGenericType() instanceof ParameterizedType declared)) {
      return;
    }
    Type[] types = declared.getActualTypeArguments();
    if (field.getType() == RecordCodec.class) {
      field.setAccessible(true);
      formats.put(
          Samples.formatName(types[0]),
          createCodecFormat((RecordCodec<?>) field.get(null), types[0]));
    } else if (field.getType() == PartitionCall.class) {
      field.setAccessible(true);
      PartitionCall<?, ?> call = (PartitionCall<?, ?>) field.get(null);
      formats.put("request " + call.type(), createCodecFormat(call.requestCodec(), types[0]));
      formats.put("response " + call.type(), createCodecFormat(call.responseCodec(), types[1]));
    }
  }

  @SuppressWarnings("unchecked") // The samples are of the codec's type.
  private static Format createCodecFormat(RecordCodec<?> codec, Type type) {
    return new Format(
        Samples.createSamples(type), ((RecordCodec<Object>) codec)::encode, codec::decode);
  }

  /** Throws if {@code type} has a decoder, and no encoder that belongs to it. */
  private static Optional<Format> findHandwrittenFormat(Class<?> type) {
    for (Method decoder : type.getDeclaredMethods()) {
      if (!Modifier.isStatic(decoder.getModifiers())
          || !decoder.getName().matches("read|decode")
          || decoder.getReturnType() != type
          || decoder.getParameterCount() != 1) {
        continue;
      }
      Class<?> input = decoder.getParameterTypes()[0];
      Function<Object, Object> decode = argument -> invokeMethod(decoder, null, argument);
      return Optional.of(
          new Format(
              Samples.createSamples(type),
              findEncoder(type, input),
              bytes ->
                  input == ByteBuf.class
                      ? Encoding.decode(bytes, decode::apply)
                      : decode.apply(input == ByteReader.class ? new ByteReader(bytes) : bytes)));
    }
    return Optional.empty();
  }

  private static Function<Object, byte[]> findEncoder(Class<?> type, Class<?> input) {
    Optional<Method> encode = ReflectionSupport.findMethod(type, "encode");
    if (encode.isPresent()) {
      return value -> (byte[]) invokeMethod(encode.get(), value);
    }
    Method write = getMethod(type, "write", input == ByteBuf.class ? input : ByteWriter.class);
    return input == ByteBuf.class
        ? value -> Encoding.encode(output -> invokeMethod(write, value, output))
        : value -> ByteWriter.encodeExactly(writer -> invokeMethod(write, value, writer));
  }

  private static Format createEntryFormat() {
    List<Command> commands = List.of(new Command.SetOldDisks(List.of(7)));
    return new Format(
        List.of(new LogEntry(FeatureLevel.LATEST, 1_800_000_000_000L, commands)),
        value -> {
          LogEntry entry = (LogEntry) value;
          return LogEntry.encode(
              entry.featureLevel(),
              entry.timeMillis(),
              entry.commands().stream().map(Command.CODEC::encode).toList());
        },
        LogEntry::decode);
  }

  private static Format createMessageFormat() throws ClassNotFoundException {
    Class<?> codec = loadClass("io.epochsync.consensus.peer.MessageCodec");
    Method write = getMethod(codec, "write", ByteBuf.class, PeerMessage.class);
    Method read = getMethod(codec, "readFrame", byte[].class, Consumer.class);
    Consumer<RuntimeException> errorHandler =
        error -> {
          throw error;
        };
    return new Format(
        Samples.createSamples(PeerMessage.class),
        message -> Encoding.encode(output -> invokeMethod(write, null, output, message)),
        frame -> ((List<?>) invokeMethod(read, null, frame, errorHandler)).getFirst());
  }

  /** Each record is a batch at the start of segment 0 of the write-ahead log. */
  private static Format createLogRecordFormat() throws ClassNotFoundException {
    Class<?> codec = loadClass("io.epochsync.consensus.log.SegmentFormat");
    Class<?> type = loadClass("io.epochsync.consensus.log.LogRecord");
    Method write = getMethod(codec, "writeRecord", ByteBuf.class, type);
    Method seal = getMethod(codec, "sealBatch", ByteBuf.class, long.class);
    Method read = getMethod(codec, "readBatch", ByteBuffer.class, int.class, int.class);
    return new Format(
        Samples.createSamples(type),
        content ->
            Encoding.encode(
                batch -> {
                  invokeMethod(write, null, batch.writeZero(3 * Integer.BYTES), content);
                  invokeMethod(seal, null, batch, 0L);
                }),
        batch -> {
          Object stored =
              ((List<?>) invokeMethod(read, null, ByteBuffer.wrap(batch), 0, 0)).getFirst();
          return invokeMethod(getMethod(stored.getClass(), "content"), stored);
        });
  }

  private static Format createSegmentFormat() {
    Method decode = getMethod(Segment.class, "decode", byte[].class);
    Class<?>[] types =
        Stream.of(Segment.class.getRecordComponents())
            .map(
                component ->
                    component.getType() == List.class ? ByteWriter.class : component.getType())
            .toArray(Class<?>[]::new);
    Method encode = getMethod(Segment.class, "encode", types);
    return new Format(
        Samples.createSamples(Segment.class),
        value -> {
          Segment segment = (Segment) value;
          ByteWriter records = new ByteWriter();
          segment.records().forEach(record -> ExportRecord.CODEC.write(record, records));
          return ((ByteWriter)
                  invokeMethod(encode, null, segment.state(), segment.manifest(), records))
              .toByteArray();
        },
        content -> invokeMethod(decode, null, (Object) content));
  }

  private static Format createRequestTypeFormat() throws IllegalAccessException {
    Map<Object, Integer> numbers = new TreeMap<>();
    Map<Integer, Object> names = new HashMap<>();
    for (Field field : RpcTypes.class.getFields()) {
      numbers.put(field.getName(), field.getInt(null));
      names.put(field.getInt(null), field.getName());
    }
    return new Format(
        List.copyOf(numbers.keySet()),
        name -> ByteBuffer.allocate(Integer.BYTES).putInt(numbers.get(name)).array(),
        bytes -> names.get(ByteBuffer.wrap(bytes).getInt()));
  }

  private static Method getMethod(Class<?> type, String name, Class<?>... parameterTypes) {
    return ReflectionSupport.findMethod(type, name, parameterTypes)
        .orElseThrow(() -> new IllegalStateException(type + " has no method " + name));
  }

  private static Object invokeMethod(Method method, Object target, Object... arguments) {
    return ReflectionSupport.invokeMethod(method, target, arguments);
  }
}
