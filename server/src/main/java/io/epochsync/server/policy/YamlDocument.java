package io.epochsync.server.policy;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.server.config.ConfigException;
import java.io.ByteArrayInputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.composer.Composer;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeId;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.ReaderException;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.reader.UnicodeReader;
import org.yaml.snakeyaml.resolver.Resolver;

/**
 * A YAML file as a JSON tree, and the errors in it with their lines. Jackson's reader does not do:
 * it has no lines in a tree, and reads an alias as the name of its anchor. Not thread-safe.
 */
final class YamlDocument {
  private static final JsonNodeFactory NODES = NumberNormalizer.INSTANCE;
  private static final Tag AMBIGUOUS_NUMBER = new Tag("!ambiguous-number");
  private static final Resolver RESOLVER = new JsonResolver();

  /**
   * What a word processor adds. In a name or a lock's value, it would disable the rule silently.
   */
  private static final Pattern TYPOGRAPHIC_CHARACTER =
      Pattern.compile("[\\u00A0\\u202F\\p{Cf}]|^[\\p{Pi}\\p{Pf}]");

  /** Aliases can nest, and contain themselves. These limits apply after their expansion. */
  private static final int MAX_DEPTH = 32;

  private static final int MAX_EXPANDED_CHARACTERS = 1 << 20;
  private static final int MAX_LISTED_ERRORS = 100;

  private final String fileName;
  private final Map<String, Integer> lines = new HashMap<>();
  private final List<LineError> errors = new ArrayList<>();
  private JsonNode root = NODES.missingNode();
  private int expandedCharacterCount;

  private record LineError(int line, String message) {}

  /** Resolves plain scalars as JSON does, so that {@code no} and {@code 2027-01-02} are text. */
  private static final class JsonResolver extends Resolver {
    @Override
    protected void addImplicitResolvers() {
      addImplicitResolver(Tag.BOOL, Pattern.compile("true|True|TRUE|false|False|FALSE"), "tTfF");
      addImplicitResolver(Tag.NULL, Pattern.compile("null|Null|NULL|~|"), "nN~\0");
      addImplicitResolver(Tag.INT, Pattern.compile("-?(0|[1-9][0-9]{0,17})"), "-0123456789");
      addImplicitResolver(
          Tag.FLOAT,
          Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][-+]?[0-9]{1,2})?"),
          "-0123456789");
      addImplicitResolver(
          AMBIGUOUS_NUMBER,
          Pattern.compile("[-+]?(0[xo][0-9a-fA-F]+|\\.?[0-9][0-9_]*\\.?[0-9]*([eE][-+]?[0-9]+)?)"),
          "-+.0123456789");
      addImplicitResolver(Tag.MERGE, Pattern.compile("<<"), "<");
    }
  }

  private YamlDocument(String fileName) {
    this.fileName = fileName;
  }

  /**
   * Parses {@code bytes}, which are in UTF-8, or in UTF-8 or UTF-16 with a byte order mark. Throws
   * {@link ConfigException} for a syntax error.
   */
  static YamlDocument parse(String fileName, byte[] bytes) {
    YamlDocument document = new YamlDocument(fileName);
    LoaderOptions options = new LoaderOptions();
    options.setMaxAliasesForCollections(Integer.MAX_VALUE);
    StreamReader reader = new StreamReader(new UnicodeReader(new ByteArrayInputStream(bytes)));
    Node node;
    try {
      node = new Composer(new ParserImpl(reader, options), RESOLVER, options).getSingleNode();
    } catch (YAMLException error) {
      throw new ConfigException(fileName + describeSyntaxError(error, reader, bytes), error);
    }
    if (node != null) {
      document.lines.put("", getLine(node));
      document.root = document.convertNode(node, JsonPointer.empty(), 0);
    }
    return document;
  }

  JsonNode getRoot() {
    return root;
  }

  int getErrorCount() {
    return errors.size();
  }

  /** Returns the line of the value at {@code pointer}, or else of the nearest value around it. */
  int getLine(JsonPointer pointer) {
    JsonPointer parent = pointer.head();
    Integer line = lines.get(pointer.toString());
    return line != null ? line : parent == null ? 1 : getLine(parent);
  }

  /** Records that the value at {@code pointer} has {@code problem}, which follows its path. */
  void addError(JsonPointer pointer, String problem) {
    errors.add(new LineError(getLine(pointer), formatPath(pointer) + " " + problem));
  }

  /** Throws {@link ConfigException} with one line for each error so far. */
  void requireNoErrors() {
    if (!errors.isEmpty()) {
      throw new ConfigException(
          errors.stream()
                  .sorted(Comparator.comparingInt(LineError::line))
                  .limit(MAX_LISTED_ERRORS)
                  .map(error -> fileName + ":" + error.line + ": " + error.message)
                  .collect(Collectors.joining("\n"))
              + (errors.size() > MAX_LISTED_ERRORS
                  ? "\n" + fileName + ": " + (errors.size() - MAX_LISTED_ERRORS) + " more errors"
                  : ""));
    }
  }

  /** Returns a path such as {@code rules[0].roles}. */
  private static String formatPath(JsonPointer pointer) {
    StringBuilder path = new StringBuilder();
    for (JsonPointer rest = pointer; !rest.matches(); rest = rest.tail()) {
      path.append(
          rest.mayMatchElement()
              ? "[" + rest.getMatchingIndex() + "]"
              : (path.isEmpty() ? "" : ".") + rest.getMatchingProperty());
    }
    return path.isEmpty() ? "the file" : path.toString();
  }

  private static String describeSyntaxError(
      YAMLException error, StreamReader reader, byte[] bytes) {
    if (error instanceof MarkedYAMLException marked) {
      Mark start = marked.getContextMark();
      long spaceLine = findLine(bytes, '\u00A0');
      String hint = spaceLine == 0 ? "" : "; line " + spaceLine + " has a NO-BREAK SPACE";
      return ":%d: invalid YAML: %s%s"
              .formatted(
                  marked.getProblemMark().getLine() + 1,
                  marked.getProblem(),
                  start == null
                      ? ""
                      : ", " + marked.getContext() + " from line " + (start.getLine() + 1))
          + hint;
    }
    if (error.getCause() instanceof CharacterCodingException) {
      return ":"
          + findLine(bytes, '\uFFFD')
          + ": the text is not valid UTF-8; save the file as UTF-8";
    }
    return error instanceof ReaderException invalid
        ? ":%d: the character U+%04X is not allowed; save the file as UTF-8 text"
            .formatted(findLine(bytes, invalid.getCodePoint()), invalid.getCodePoint())
        : ":" + (reader.getLine() + 1) + ": invalid YAML: " + error.getMessage();
  }

  /**
   * Returns the first line with {@code codePoint}, or 0. The reader's own line lags behind its
   * buffer.
   */
  private static long findLine(byte[] bytes, int codePoint) {
    String text = new String(bytes, StandardCharsets.UTF_8);
    return text.substring(0, text.indexOf(codePoint) + 1).lines().count();
  }

  private static int getLine(Node node) {
    return node.getStartMark().getLine() + 1;
  }

  private JsonNode convertNode(Node node, JsonPointer pointer, int depth) {
    countCharacters(node instanceof ScalarNode scalar ? scalar.getValue() : "", pointer);
    if (depth > MAX_DEPTH) {
      addError(pointer, "is nested more than " + MAX_DEPTH + " deep");
      requireNoErrors();
    }
    if (node instanceof SequenceNode sequence) {
      ArrayNode array = NODES.arrayNode();
      for (Node element : sequence.getValue()) {
        JsonPointer child = pointer.appendIndex(array.size());
        lines.put(child.toString(), getLine(element));
        array.add(convertNode(element, child, depth + 1));
      }
      return array;
    }
    return node instanceof MappingNode mapping
        ? convertMapping(mapping, pointer, depth)
        : convertScalar((ScalarNode) node, pointer);
  }

  private ObjectNode convertMapping(MappingNode mapping, JsonPointer pointer, int depth) {
    ObjectNode object = NODES.objectNode();
    for (NodeTuple entry : mapping.getValue()) {
      int line = getLine(entry.getKeyNode());
      String key = findKey(entry.getKeyNode());
      if (key == null) {
        errors.add(
            new LineError(
                line,
                formatPath(pointer)
                    + " has a merge key or a key that is not text; write each key out"));
        continue;
      }
      JsonPointer child = pointer.appendProperty(key);
      countCharacters(key, pointer);
      checkCharacters((ScalarNode) entry.getKeyNode());
      if (object.has(key)) {
        errors.add(
            new LineError(line, formatPath(child) + " repeats the key of line " + getLine(child)));
      } else {
        lines.put(child.toString(), line);
        object.set(key, convertNode(entry.getValueNode(), child, depth + 1));
      }
    }
    return object;
  }

  private static @Nullable String findKey(Node node) {
    return node instanceof ScalarNode scalar && !scalar.getTag().equals(Tag.MERGE)
        ? scalar.getValue()
        : null;
  }

  private JsonNode convertScalar(ScalarNode scalar, JsonPointer pointer) {
    String text = scalar.getValue();
    Tag tag = scalar.getTag();
    if (tag.equals(Tag.STR)) {
      checkCharacters(scalar);
      return NODES.textNode(text);
    }
    if (!tag.equals(RESOLVER.resolve(NodeId.scalar, text, true))) {
      addError(pointer, "has the tag " + tag + ", expected a value without a tag");
    } else if (tag.equals(Tag.BOOL)) {
      return NODES.booleanNode(Boolean.parseBoolean(text));
    } else if (tag.equals(Tag.INT)) {
      return NODES.numberNode(Long.parseLong(text));
    } else if (tag.equals(Tag.FLOAT) && Double.isFinite(Double.parseDouble(text))) {
      return NODES.numberNode(Double.parseDouble(text));
    } else if (tag.equals(Tag.NULL)) {
      return NODES.nullNode();
    } else {
      addError(pointer, "is " + text + ", expected a number as JSON writes it, or text in quotes");
    }
    return NODES.missingNode();
  }

  private void checkCharacters(ScalarNode scalar) {
    Matcher matcher = TYPOGRAPHIC_CHARACTER.matcher(scalar.getValue());
    if (scalar.isPlain() && matcher.find()) {
      errors.add(
          new LineError(
              getLine(scalar),
              "%s has a %s; remove it, or put the text in straight quotes"
                  .formatted(
                      scalar.getValue(), Character.getName(matcher.group().codePointAt(0)))));
    }
  }

  /** The memory of a value's line grows with the length of its pointer, which thus counts too. */
  private void countCharacters(String text, JsonPointer pointer) {
    expandedCharacterCount += 1 + text.length() + pointer.length() / 16;
    if (expandedCharacterCount > MAX_EXPANDED_CHARACTERS) {
      addError(pointer, "expands the file beyond " + MAX_EXPANDED_CHARACTERS + " characters");
      requireNoErrors();
    }
  }
}
