package io.epochsync.server.config;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Reads and writes {@code node.yaml}. Relative paths in it are relative to its directory. */
public final class ConfigLoader {
  private static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
          .build();

  private ConfigLoader() {}

  /** Returns the content of {@code file} over the defaults, or throws {@link ConfigException}. */
  public static NodeConfig load(Path file) {
    return load(file, Map.of());
  }

  /**
   * As {@link #load(Path)}, with the {@link EnvironmentOverrides} of {@code environment} over the
   * file.
   */
  public static NodeConfig load(Path file, Map<String, String> environment) {
    EnvironmentOverrides overrides = new EnvironmentOverrides(MAPPER, environment);
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    try (InputStream defaults = ConfigLoader.class.getResourceAsStream("defaults.yaml")) {
      byte[] yaml = Files.readAllBytes(file);
      requireDecimalIntegers(file, yaml);
      if (!(MAPPER.readTree(yaml) instanceof ObjectNode content)) {
        throw new ConfigException(file + ": expected a YAML mapping");
      }
      overrides.applyTo(content);
      resolveFileLocation(content, directory);
      if (!content.hasNonNull("nodeId")) {
        throw new ConfigException(file + ": nodeId is required");
      }
      return MAPPER
          .copy()
          .registerModule(
              new SimpleModule().addDeserializer(Path.class, new PathDeserializer(directory)))
          .treeToValue(merge((ObjectNode) MAPPER.readTree(defaults), content), NodeConfig.class);
    } catch (JsonProcessingException error) {
      String message = describeError(error);
      throw new ConfigException(file + ": " + message + overrides.describeSources(message), error);
    } catch (IOException error) {
      throw new ConfigException(
          "cannot read " + file + ": " + error.getClass().getSimpleName(), error);
    }
  }

  /** Writes {@code content} to {@code file}, with {@code overrides} merged into it at any depth. */
  public static void write(Path file, Map<String, ?> content, Map<String, ?> overrides)
      throws IOException {
    MAPPER.writeValue(
        file.toFile(), merge(MAPPER.valueToTree(content), MAPPER.valueToTree(overrides)));
  }

  /** The location is text, because it can be a URL. */
  private static void resolveFileLocation(ObjectNode content, Path directory) {
    if (content.get("files") instanceof ObjectNode files && files.hasNonNull("location")) {
      JsonNode location = files.get("location");
      if (location.isValueNode() && !location.asText().contains("://")) {
        files.put("location", directory.resolve(location.asText()).normalize().toString());
      }
    }
  }

  /** YAML 1.1 reads 010 as 8. */
  private static void requireDecimalIntegers(Path file, byte[] yaml) throws IOException {
    try (JsonParser parser = MAPPER.createParser(yaml)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.VALUE_NUMBER_INT && parser.getText().matches("[-+]?0.+")) {
          String key =
              parser
                  .getParsingContext()
                  .pathAsPointer()
                  .toString()
                  .replaceFirst("/", "")
                  .replace('/', '.');
          throw new ConfigException(
              file
                  + ": "
                  + key
                  + " is "
                  + parser.getText()
                  + ", expected a decimal integer without a leading zero, or text in quotes");
        }
      }
    }
  }

  private static ObjectNode merge(ObjectNode target, ObjectNode overrides) {
    for (Map.Entry<String, JsonNode> entry : overrides.properties()) {
      if (target.get(entry.getKey()) instanceof ObjectNode section
          && entry.getValue() instanceof ObjectNode sectionOverrides) {
        merge(section, sectionOverrides);
      } else if (!entry.getValue().isNull()) {
        target.set(entry.getKey(), entry.getValue());
      }
    }
    return target;
  }

  private static String describeError(JsonProcessingException error) {
    if (!(error instanceof JsonMappingException mappingError)) {
      return error.getOriginalMessage();
    }
    String key =
        mappingError.getPath().stream()
            .map(JsonMappingException.Reference::getFieldName)
            .filter(Objects::nonNull)
            .collect(Collectors.joining("."));
    if (error instanceof UnrecognizedPropertyException unknown) {
      return "unknown key "
          + key
          + ", expected one of "
          + unknown.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList();
    }
    if (error instanceof InvalidFormatException invalid && invalid.getTargetType() == int.class) {
      return key + " is '" + invalid.getValue() + "', expected an integer without a unit";
    }
    String message =
        error.getCause() instanceof ConfigException cause
            ? String.valueOf(cause.getMessage())
            : error.getOriginalMessage();
    return message.contains(key) ? message : key + ": " + message;
  }

  private static final class PathDeserializer extends JsonDeserializer<Path> {
    private final Path directory;

    PathDeserializer(Path directory) {
      this.directory = directory;
    }

    @Override
    public Path deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      return directory.resolve(context.readValue(parser, String.class)).normalize();
    }
  }
}
