package io.epochsync.cli.admin;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.node.ValueNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Parses and prints responses without changing a number's digits or a string's code points. */
final class ExactJson {
  private static final Pattern LONE_SURROGATE = Pattern.compile("\\p{Cs}");

  /** Matches each escape sequence, and captures the digits of a surrogate. */
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:u(d[89a-f]\\p{XDigit}{2})|.)", Pattern.CASE_INSENSITIVE);

  private ExactJson() {}

  static JsonNode parseDocument(byte[] utf8) throws IOException {
    // Jackson refuses the escape sequence of a lone surrogate in a name, but not the character.
    String text =
        ESCAPE
            .matcher(new String(utf8, StandardCharsets.UTF_8))
            .replaceAll(
                match ->
                    match.group(1) == null
                        ? "$0"
                        : Character.toString(HexFormat.fromHexDigits(match.group(1))));
    try (JsonParser parser = Json.MAPPER.createParser(text)) {
      return parser.nextToken() == null ? MissingNode.getInstance() : readValue(parser);
    }
  }

  /** Escapes the lone surrogates, which UTF-8 cannot encode. */
  static String formatDocument(JsonNode document) {
    return Table.escapeCharacters(LONE_SURROGATE, document.toString());
  }

  private static JsonNode readValue(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = Json.MAPPER.createObjectNode();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          parser.nextToken();
          object.set(name, readValue(parser));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = Json.MAPPER.createArrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(readValue(parser));
        }
        yield array;
      }
      case VALUE_NUMBER_INT -> readInteger(parser);
      case VALUE_NUMBER_FLOAT -> new NumberLiteral(parser.getText());
      case VALUE_STRING -> TextNode.valueOf(parser.getText());
      case VALUE_NULL -> NullNode.getInstance();
      default -> BooleanNode.valueOf(parser.getBooleanValue());
    };
  }

  private static JsonNode readInteger(JsonParser parser) throws IOException {
    if (parser.getText().equals("-0")) {
      return new NumberLiteral("-0");
    }
    return switch (parser.getNumberType()) {
      case INT -> IntNode.valueOf(parser.getIntValue());
      case LONG -> LongNode.valueOf(parser.getLongValue());
      default -> new NumberLiteral(parser.getText());
    };
  }

  /** A number as it was written. */
  private static final class NumberLiteral extends ValueNode {
    private final String text;

    NumberLiteral(String text) {
      this.text = text;
    }

    @Override
    public JsonToken asToken() {
      return JsonToken.VALUE_NUMBER_FLOAT;
    }

    @Override
    public JsonNodeType getNodeType() {
      return JsonNodeType.NUMBER;
    }

    @Override
    public String asText() {
      return text;
    }

    @Override
    public double asDouble(double defaultValue) {
      return Double.parseDouble(text);
    }

    @Override
    public void serialize(JsonGenerator generator, SerializerProvider provider) throws IOException {
      generator.writeNumber(text);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof NumberLiteral number && text.equals(number.text);
    }

    @Override
    public int hashCode() {
      return text.hashCode();
    }
  }
}
