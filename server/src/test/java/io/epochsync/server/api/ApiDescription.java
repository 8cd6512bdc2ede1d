package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.epochsync.server.Node;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Reads {@code openapi.yaml}, and validates messages against it. Undescribed members are errors.
 */
final class ApiDescription {
  private static final JsonNode DOCUMENT = readDocument();
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  private ApiDescription() {}

  /** One operation of the description. */
  record Endpoint(String method, String path, JsonNode definition) {
    /** Returns the scopes of which a token needs one, with {@code device} for a tablet's token. */
    List<String> getScopes() {
      return definition
          .get("security")
          .valueStream()
          .map(entry -> entry.at("/token/0").asText())
          .toList();
    }

    List<String> getQueryParameters() {
      return definition
          .path("parameters")
          .valueStream()
          .map(ApiDescription::resolveReference)
          .filter(parameter -> parameter.get("in").asText().equals("query"))
          .map(parameter -> parameter.get("name").asText())
          .toList();
    }

    /** Returns the example of the request's body, or the empty string if it has none. */
    String getExampleBody() {
      JsonNode schema = definition.path("requestBody").findValue("schema");
      if (schema == null) {
        return "";
      }
      JsonNode example = resolveReference(schema).at("/examples/0");
      validateValue(schema, example);
      return example.toString();
    }

    void validateResponse(HttpResponse<String> response) {
      String mediaType = response.headers().firstValue("content-type").orElseThrow().split(";")[0];
      JsonNode content =
          resolveReference(
                  definition.get("responses").get(response.statusCode() == 200 ? "200" : "default"))
              .get("content");
      assertThat(content.has(mediaType)).as("%s describes %s", this, mediaType).isTrue();
      if (content.get(mediaType).has("schema")) {
        validateValue(content.get(mediaType).get("schema"), TestNode.parseJson(response));
      }
    }

    @Override
    public String toString() {
      return method + " " + path;
    }
  }

  static List<Endpoint> listEndpoints() {
    return DOCUMENT
        .get("paths")
        .propertyStream()
        .flatMap(
            path ->
                path.getValue()
                    .propertyStream()
                    .filter(entry -> !entry.getKey().equals("parameters"))
                    .map(
                        entry ->
                            new Endpoint(
                                entry.getKey().toUpperCase(Locale.ROOT),
                                path.getKey(),
                                entry.getValue())))
        .toList();
  }

  static Optional<Endpoint> findEndpoint(String method, String path) {
    return listEndpoints().stream()
        .filter(
            endpoint ->
                endpoint.method.equals(method)
                    && path.matches(endpoint.path.replaceAll("\\{\\w+}", "[^/]+")))
        .findFirst();
  }

  private static JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? DOCUMENT.at(node.get("$ref").asText().substring(1)) : node;
  }

  private static void validateValue(JsonNode schema, JsonNode value) {
    ObjectNode root = schema.deepCopy();
    root.set("$defs", DOCUMENT.get("$defs"));
    assertThat(SCHEMAS.getSchema(root).validate(value))
        .as("violations of %s by %s", schema, value)
        .isEmpty();
  }

  private static JsonNode readDocument() {
    try (InputStream input = Node.class.getResourceAsStream("openapi.yaml")) {
      ObjectNode document =
          (ObjectNode)
              new YAMLMapper()
                  .readTree(
                      new String(input.readAllBytes(), StandardCharsets.UTF_8)
                          .replace("#/components/schemas/", "#/$defs/"));
      document
          .findParents("properties")
          .forEach(schema -> ((ObjectNode) schema).put("additionalProperties", false));
      return document.set("$defs", document.at("/components/schemas"));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
