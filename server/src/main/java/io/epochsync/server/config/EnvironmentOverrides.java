package io.epochsync.server.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The environment variables that replace values of {@code node.yaml}. Their names are derived from
 * {@link NodeConfig}: {@code client.advertisedUrl} has {@code
 * EPOCHSYNC_CONFIG_CLIENT_ADVERTISED_URL}.
 */
final class EnvironmentOverrides {
  /**
   * Kubernetes defines variables such as {@code EPOCHSYNC_PORT} for a service, so {@code
   * EPOCHSYNC_} is too short.
   */
  private static final String PREFIX = "EPOCHSYNC_CONFIG_";

  private static final SortedMap<String, Setting> SETTINGS_BY_VARIABLE =
      listSettings("", NodeConfig.class);

  private final ObjectMapper mapper;
  private final SortedMap<String, String> valuesByVariable = new TreeMap<>();

  private record Setting(String key, Class<?> type) {}

  /** Throws {@link ConfigException} for an unknown or empty variable with the prefix. */
  EnvironmentOverrides(ObjectMapper mapper, Map<String, String> environment) {
    this.mapper = mapper;
    valuesByVariable.putAll(environment);
    valuesByVariable.keySet().removeIf(variable -> !variable.startsWith(PREFIX));
    valuesByVariable.forEach(
        (variable, value) -> {
          if (!SETTINGS_BY_VARIABLE.containsKey(variable)) {
            throw new ConfigException(
                "unknown environment variable "
                    + variable
                    + ", expected one of "
                    + listSimilarVariables(variable));
          }
          if (value.isBlank()) {
            throw new ConfigException(
                "the environment variable " + variable + " is empty; give it a value or unset it");
          }
        });
  }

  /** Sets the key of each variable in {@code content}. A list or a mapping is replaced whole. */
  void applyTo(ObjectNode content) {
    SETTINGS_BY_VARIABLE.forEach(
        (variable, setting) -> {
          String value = valuesByVariable.get(variable);
          if (value != null) {
            setValue(content, setting.key, parseValue(variable, setting, value));
          }
        });
  }

  /** Returns the suffix of the error {@code message} that names the variables of its keys. */
  String describeSources(String message) {
    return SETTINGS_BY_VARIABLE.entrySet().stream()
        .filter(entry -> valuesByVariable.containsKey(entry.getKey()))
        .filter(
            entry ->
                Pattern.compile("\\b" + Pattern.quote(entry.getValue().key) + "\\b")
                    .matcher(message)
                    .find())
        .map(entry -> "; " + entry.getKey() + " sets " + entry.getValue().key)
        .collect(Collectors.joining());
  }

  /** A section that is not a mapping stays, so that the validation reports it. */
  private static void setValue(ObjectNode content, String key, JsonNode value) {
    String[] names = key.split("\\.", 2);
    if (names.length == 1) {
      content.set(key, value);
    } else if (!content.hasNonNull(names[0]) || content.get(names[0]).isObject()) {
      setValue(content.withObjectProperty(names[0]), names[1], value);
    }
  }

  /**
   * A scalar stays text until its type is known, so that YAML cannot reinterpret {@code no} or
   * {@code 010}.
   */
  private JsonNode parseValue(String variable, Setting setting, String value) {
    if (setting.type == List.class) {
      ArrayNode elements = mapper.createArrayNode();
      for (String element : value.split(",", -1)) {
        if (element.isBlank()) {
          throw new ConfigException(
              "the environment variable " + variable + " has an empty element");
        }
        elements.add(element.strip());
      }
      return elements;
    }
    return setting.type == Map.class ? parseMapping(variable, value) : TextNode.valueOf(value);
  }

  private ObjectNode parseMapping(String variable, String value) {
    String message = "the environment variable " + variable + " is no YAML mapping";
    try {
      if (mapper.readTree(value) instanceof ObjectNode mapping) {
        return mapping;
      }
      throw new ConfigException(message);
    } catch (JsonProcessingException error) {
      throw new ConfigException(message + ": " + error.getOriginalMessage(), error);
    }
  }

  /** Returns the variables that share the most leading words with {@code variable}. */
  private static List<String> listSimilarVariables(String variable) {
    String prefix = variable.substring(0, variable.lastIndexOf('_', variable.length() - 2) + 1);
    List<String> similar =
        SETTINGS_BY_VARIABLE.keySet().stream().filter(name -> name.startsWith(prefix)).toList();
    return similar.isEmpty() ? listSimilarVariables(prefix) : similar;
  }

  private static SortedMap<String, Setting> listSettings(String keyPrefix, Class<?> section) {
    SortedMap<String, Setting> settings = new TreeMap<>();
    for (RecordComponent component : section.getRecordComponents()) {
      String key = keyPrefix + component.getName();
      if (component.getType().isRecord() && component.getType() != Address.class) {
        settings.putAll(listSettings(key + ".", component.getType()));
      } else {
        String name = key.replaceAll("\\.|(?=[A-Z])", "_").toUpperCase(Locale.ROOT);
        settings.put(PREFIX + name, new Setting(key, component.getType()));
      }
    }
    return settings;
  }
}
