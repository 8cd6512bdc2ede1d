package io.epochsync.bench.workload;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Parses workload files. Omitted keys come from the reference workload, which the jar contains. */
public final class WorkloadLoader {
  private static final ObjectMapper MAPPER =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .build();

  private WorkloadLoader() {}

  /**
   * Returns the workload that {@code yaml} describes.
   *
   * @param overrides top-level keys that replace the file's, with their values as YAML
   * @throws IllegalArgumentException naming the key that is unknown or invalid
   */
  public static Workload parse(String yaml, Map<String, String> overrides) {
    try (InputStream reference =
        Objects.requireNonNull(WorkloadLoader.class.getResourceAsStream("shift-change.yaml"))) {
      ObjectNode merged = (ObjectNode) MAPPER.readTree(reference);
      merged.remove("name");
      merged.putArray("access_events");
      merged.putArray("faults");
      merged.put("writes_per_visit", 1);
      merged.put("on_conflict", "overwrite");
      merged.put("await_erasure", false);
      merged.put("priority_patients_per_tablet", 0);
      if (!(MAPPER.readTree(yaml) instanceof ObjectNode keys)) {
        throw new IllegalArgumentException("a workload must be a YAML map");
      }
      merged.setAll(keys);
      for (Map.Entry<String, String> override : overrides.entrySet()) {
        merged.set(override.getKey(), MAPPER.readTree(override.getValue()));
      }
      for (Map.Entry<String, JsonNode> entry : merged.properties()) {
        if (entry.getValue().isNull()) {
          throw new IllegalArgumentException(
              "invalid workload: " + entry.getKey() + " has no value");
        }
      }
      return MAPPER.treeToValue(merged, Workload.class);
    } catch (JacksonException error) {
      throw new IllegalArgumentException("invalid workload: " + describeError(error), error);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static String describeError(JacksonException error) {
    if (error instanceof UnrecognizedPropertyException unknown) {
      return "unknown key " + unknown.getPropertyName();
    }
    if (error.getCause() instanceof IllegalArgumentException cause) {
      return String.valueOf(cause.getMessage());
    }
    if (error instanceof JsonMappingException mapping) {
      return mapping.getPath().stream()
              .map(JsonMappingException.Reference::getFieldName)
              .filter(Objects::nonNull)
              .collect(Collectors.joining("."))
          + ": "
          + error.getOriginalMessage();
    }
    return String.valueOf(error.getMessage());
  }
}
