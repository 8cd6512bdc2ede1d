package io.epochsync.server.policy;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.networknt.schema.OutputFormat;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SchemaRegistryConfig;
import com.networknt.schema.SpecificationVersion;
import com.networknt.schema.path.PathType;
import io.epochsync.protocol.OperationScanner;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The JSON Schema of one field's values, in draft 2020-12. Thread-safe. */
final class FieldSchema {
  /** The keywords whose value is a schema, an array of schemas, or an object of schemas. */
  private static final Set<String> SUBSCHEMA_KEYWORDS =
      Set.of(
          "items",
          "contains",
          "additionalProperties",
          "propertyNames",
          "unevaluatedItems",
          "unevaluatedProperties",
          "not",
          "if",
          "then",
          "else");

  private static final Set<String> ARRAY_KEYWORDS =
      Set.of("allOf", "anyOf", "oneOf", "prefixItems");
  private static final Set<String> OBJECT_KEYWORDS = Set.of("properties", "dependentSchemas");

  /** A validator ignores an unknown keyword, so a misspelled one would permit every value. */
  private static final Set<String> OTHER_KEYWORDS =
      Set.of(
          "type",
          "enum",
          "const",
          "multipleOf",
          "minimum",
          "maximum",
          "exclusiveMinimum",
          "exclusiveMaximum",
          "minLength",
          "maxLength",
          "minItems",
          "maxItems",
          "uniqueItems",
          "minContains",
          "maxContains",
          "minProperties",
          "maxProperties",
          "required",
          "dependentRequired",
          "format",
          "title",
          "description",
          "default",
          "examples",
          "deprecated",
          "$comment");

  /** References can load files and recurse, and a regular expression can take exponential time. */
  private static final Set<String> REFUSED_KEYWORDS =
      Set.of("$ref", "$dynamicRef", "$defs", "pattern", "patternProperties");

  private static final List<String> FORMATS = List.of("date", "date-time", "time", "uuid");
  private static final int MAX_LONG_DIGITS = 18;

  private static final SchemaRegistry REGISTRY =
      SchemaRegistry.withDefaultDialect(
          SpecificationVersion.DRAFT_2020_12,
          builder ->
              builder.schemaRegistryConfig(
                  SchemaRegistryConfig.builder()
                      .formatAssertionsEnabled(true)
                      .locale(Locale.ENGLISH)
                      .pathType(PathType.JSON_POINTER)
                      .build()));
  private static final Schema META_SCHEMA =
      REGISTRY.getSchema(SchemaLocation.of(SpecificationVersion.DRAFT_2020_12.getDialectId()));

  /** Readers disagree on the value of a repeated member, so no schema matches it. */
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .nodeFactory(NumberNormalizer.INSTANCE)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private final Schema schema;

  private FieldSchema(Schema schema) {
    this.schema = schema;
  }

  /** Returns the schema at {@code pointer}, or null after adding its errors to {@code document}. */
  static @Nullable FieldSchema parse(YamlDocument document, JsonPointer pointer) {
    JsonNode node = document.getRoot().at(pointer);
    int errorCount = document.getErrorCount();
    checkKeywords(document, pointer, node);
    if (document.getErrorCount() == errorCount) {
      Set<String> locations = new HashSet<>();
      for (var error : META_SCHEMA.validate(node)) {
        String location = error.getInstanceLocation().toString();
        if (locations.add(location)) {
          document.addError(
              pointer.append(JsonPointer.compile(location)),
              "is " + error.getInstanceNode() + ": " + error.getMessage());
        }
      }
    }
    if (document.getErrorCount() > errorCount) {
      return null;
    }
    Schema schema = REGISTRY.getSchema(node);
    schema.initializeValidators();
    return new FieldSchema(schema);
  }

  /** Returns whether the value at {@code scanner}, which scans {@code bytes}, matches. */
  boolean matchesValue(byte[] bytes, OperationScanner scanner) {
    try {
      return schema.validate(readValue(bytes, scanner), OutputFormat.BOOLEAN);
    } catch (IOException | NumberFormatException _) {
      return false; // The value has a repeated member, or a number that is too large.
    }
  }

  /** Creating a parser costs more than validating, so typical values do without one. */
  private static JsonNode readValue(byte[] bytes, OperationScanner scanner) throws IOException {
    int start = scanner.getValueStart();
    int length = scanner.getValueLength();
    if (scanner.isString()) {
      String text = new String(bytes, start, length, StandardCharsets.UTF_8);
      return text.indexOf('\\') < 0 ? TextNode.valueOf(text) : MAPPER.readTree(scanner.getJson());
    }
    long number = 0;
    for (int index = start; index < start + length; index++) {
      if (length > MAX_LONG_DIGITS || bytes[index] < '0' || bytes[index] > '9') {
        return MAPPER.readTree(bytes, start, length);
      }
      number = 10 * number + bytes[index] - '0';
    }
    return LongNode.valueOf(number);
  }

  private static void checkKeywords(YamlDocument document, JsonPointer pointer, JsonNode schema) {
    if (!schema.isObject() && !schema.isBoolean()) {
      document.addError(
          pointer,
          "is "
              + PolicyParser.describeValue(schema)
              + ", expected a schema such as {type: integer}, or false");
    }
    for (Map.Entry<String, JsonNode> entry : schema.properties()) {
      String keyword = entry.getKey();
      JsonNode value = entry.getValue();
      JsonPointer child = pointer.appendProperty(keyword);
      if (SUBSCHEMA_KEYWORDS.contains(keyword)) {
        checkKeywords(document, child, value);
      } else if (ARRAY_KEYWORDS.contains(keyword)) {
        for (int index = 0; value.isArray() && index < value.size(); index++) {
          checkKeywords(document, child.appendIndex(index), value.get(index));
        }
      } else if (OBJECT_KEYWORDS.contains(keyword)) {
        value.forEachEntry(
            (name, member) -> checkKeywords(document, child.appendProperty(name), member));
      } else if (REFUSED_KEYWORDS.contains(keyword)) {
        document.addError(
            child, "is refused: a schema can have neither references nor regular expressions");
      } else if (keyword.equals("format") && !FORMATS.contains(value.asText())) {
        document.addError(child, "is " + value + ", expected one of " + FORMATS);
      } else if (!OTHER_KEYWORDS.contains(keyword) && !keyword.startsWith("x-")) {
        document.addError(
            child, "is not a supported keyword of JSON Schema; start an annotation's name with x-");
      }
    }
  }
}
