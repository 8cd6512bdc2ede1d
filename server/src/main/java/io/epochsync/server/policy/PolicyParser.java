package io.epochsync.server.policy;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.protocol.Guard;
import io.epochsync.protocol.Identifiers;
import io.epochsync.protocol.Limits;
import io.epochsync.server.config.ConfigException;
import io.epochsync.server.json.Documents;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses and validates the content of a policy file. */
final class PolicyParser {
  private static final int MAX_RULE_COUNT = 256;
  private static final long MAX_VERSION = (1L << 53) - 1;
  private static final int MAX_ROLE_LENGTH = 256;
  private static final Pattern ROLE_NAME =
      Pattern.compile("(?U)(?!\\*$|\\s).{1," + MAX_ROLE_LENGTH + "}(?<!\\s)");
  private static final int MAX_LOCK_BYTES = 128;
  private static final int MAX_QUOTED_LENGTH = 64;

  /** The name of a rule that has neither a name nor a prefix. */
  private static final String DEFAULT_RULE_NAME = "*";

  private static final Map<String, Guard.Kind> ACTIONS =
      Map.of("create", Guard.Kind.CREATE, "update", Guard.Kind.UPDATE, "delete", Guard.Kind.DELETE);
  private static final String FIELD_NAME =
      "a field name of 1 to " + Limits.MAX_FIELD_NAME_BYTES + " bytes";

  private final YamlDocument document;
  private final Map<String, JsonPointer> prefixPointers = new HashMap<>();
  private final Map<String, JsonPointer> namePointers = new HashMap<>();

  private PolicyParser(YamlDocument document) {
    this.document = document;
  }

  /** Returns the policy in {@code bytes}, or throws {@link ConfigException} with every error. */
  static WritePolicy parse(String fileName, byte[] bytes) {
    YamlDocument document = YamlDocument.parse(fileName, bytes);
    // The values that could not be converted would cause further errors.
    document.requireNoErrors();
    WritePolicy policy = new PolicyParser(document).readPolicy();
    document.requireNoErrors();
    return policy;
  }

  static String describeValue(JsonNode value) {
    if (value.isMissingNode() || value.isNull()) {
      return value.isNull() ? "empty" : "missing";
    }
    String text = value.toString();
    return text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
  }

  private WritePolicy readPolicy() {
    JsonPointer root = JsonPointer.empty();
    if (document.getRoot().isMissingNode()) {
      document.addError(root, "is empty, expected version and rules");
      return WritePolicy.NONE;
    }
    if (!checkMapping(root, "version", "mode", "rules")) {
      return WritePolicy.NONE;
    }
    JsonNode version =
        readRequired(
            root.appendProperty("version"),
            "an integer from 1 to " + MAX_VERSION,
            value -> value.isLong() && value.longValue() >= 1 && value.longValue() <= MAX_VERSION);
    JsonNode mode =
        readOptional(
            root.appendProperty("mode"),
            "enforce or report",
            value -> Set.of("enforce", "report").contains(value.asText()));
    JsonPointer pointer = root.appendProperty("rules");
    JsonNode elements = readRequired(pointer, "a list of rules, or [] for none", JsonNode::isArray);
    List<WriteRule> rules = new ArrayList<>();
    for (int index = 0; elements != null && index < elements.size(); index++) {
      if (index == MAX_RULE_COUNT) {
        document.addError(
            pointer.appendIndex(index), "exceeds the limit of " + MAX_RULE_COUNT + " rules");
        break;
      }
      if (checkMapping(
          pointer.appendIndex(index), "name", "recordPrefix", "roles", "fields", "lockedWhen")) {
        rules.add(readRule(pointer.appendIndex(index)));
        ((ObjectNode) elements.get(index)).put("name", rules.getLast().name());
      }
    }
    return version == null || elements == null
        ? WritePolicy.NONE
        : new WritePolicy(
            version.longValue(),
            mode == null || mode.asText().equals("enforce"),
            rules,
            elements.toString());
  }

  private WriteRule readRule(JsonPointer pointer) {
    JsonPointer prefixPointer = pointer.appendProperty("recordPrefix");
    JsonPointer namePointer = pointer.appendProperty("name");
    JsonNode prefixNode =
        readRequired(
            prefixPointer,
            "text with which record IDs start, without a wildcard, or \"\" for all records",
            value ->
                value.isTextual()
                    && (value.asText().isEmpty() || Identifiers.isValid(value.asText())));
    JsonNode nameNode =
        readOptional(
            namePointer,
            "text that matches " + Identifiers.PATTERN,
            value -> value.isTextual() && Identifiers.isValid(value.asText()));
    String prefix = prefixNode == null ? "" : prefixNode.asText();
    String name =
        nameNode != null ? nameNode.asText() : prefix.isEmpty() ? DEFAULT_RULE_NAME : prefix;
    if (prefixNode != null && checkUnique(prefixPointers, prefix, prefixPointer)) {
      checkUnique(namePointers, name, namePointer);
    }
    return new WriteRule(
        name,
        prefix,
        readRoles(pointer.appendProperty("roles")),
        readFields(pointer.appendProperty("fields")),
        readLock(pointer.appendProperty("lockedWhen")));
  }

  private Map<Guard.Kind, Set<String>> readRoles(JsonPointer pointer) {
    Map<Guard.Kind, Set<String>> roles = new EnumMap<>(Guard.Kind.class);
    if (!isAbsent(pointer) && checkMapping(pointer, "create", "update", "delete")) {
      ACTIONS.forEach(
          (key, action) -> {
            JsonPointer child = pointer.appendProperty(key);
            JsonNode list =
                readOptional(
                    child, "a list of roles such as [nurse], or [] for nobody", JsonNode::isArray);
            if (list != null) {
              roles.put(action, readRoleNames(child, list.size()));
            }
          });
    }
    return roles;
  }

  private Set<String> readRoleNames(JsonPointer pointer, int count) {
    Set<String> names = new HashSet<>();
    for (int index = 0; index < count; index++) {
      JsonNode name =
          readRequired(
              pointer.appendIndex(index),
              "a role's name as text of 1 to "
                  + MAX_ROLE_LENGTH
                  + " characters, without a space at either end; leave out the action to permit it to everyone",
              value -> value.isTextual() && ROLE_NAME.matcher(value.asText()).matches());
      if (name != null) {
        names.add(name.asText());
      }
    }
    return names;
  }

  private Map<String, FieldSchema> readFields(JsonPointer pointer) {
    Map<String, FieldSchema> schemas = new HashMap<>();
    JsonNode fields =
        readOptional(pointer, "a mapping from field names to schemas", JsonNode::isObject);
    if (fields != null) {
      fields.forEachEntry(
          (name, _) -> {
            JsonPointer child = pointer.appendProperty(name);
            if (!isFieldName(name)) {
              document.addError(child, "is not " + FIELD_NAME);
            }
            FieldSchema schema = FieldSchema.parse(document, child);
            if (schema != null) {
              schemas.put(name, schema);
            }
          });
    }
    return schemas;
  }

  private WriteRule.@Nullable Lock readLock(JsonPointer pointer) {
    if (isAbsent(pointer) || !checkMapping(pointer, "field", "equals")) {
      return null;
    }
    JsonNode field =
        readRequired(
            pointer.appendProperty("field"),
            FIELD_NAME,
            value -> value.isTextual() && isFieldName(value.asText()));
    JsonNode lockingValue =
        readRequired(
            pointer.appendProperty("equals"),
            "a number, true, false, or text of at most " + MAX_LOCK_BYTES + " bytes",
            value ->
                value.isNumber()
                    || value.isBoolean()
                    || (value.isTextual() && countBytes(value.asText()) <= MAX_LOCK_BYTES));
    return field == null || lockingValue == null
        ? null
        : new WriteRule.Lock(
            field.asText(),
            lockingValue.isTextual()
                ? Documents.formatStoredString(lockingValue.asText())
                : lockingValue.toString());
  }

  private static boolean isFieldName(String name) {
    return !name.isEmpty() && countBytes(name) <= Limits.MAX_FIELD_NAME_BYTES;
  }

  private static int countBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length;
  }

  private boolean checkUnique(
      Map<String, JsonPointer> pointers, String value, JsonPointer pointer) {
    JsonPointer first = pointers.putIfAbsent(value, pointer);
    if (first != null) {
      document.addError(
          pointer,
          "is \"" + value + "\", as in line " + document.getLine(first) + "; it must be unique");
    }
    return first == null;
  }

  /** Returns whether the value is a mapping. It is an error if that has other than {@code keys}. */
  private boolean checkMapping(JsonPointer pointer, String... keys) {
    List<String> knownKeys = List.of(keys);
    JsonNode mapping =
        readRequired(pointer, "a mapping with the keys " + knownKeys, JsonNode::isObject);
    if (mapping != null) {
      mapping.forEachEntry(
          (key, _) -> {
            if (!knownKeys.contains(key)) {
              document.addError(
                  pointer.appendProperty(key), "is an unknown key, expected one of " + knownKeys);
            }
          });
    }
    return mapping != null;
  }

  private boolean isAbsent(JsonPointer pointer) {
    return document.getRoot().at(pointer).isMissingNode();
  }

  /** A key without a value is an error, because a half-written file can end with one. */
  private @Nullable JsonNode readOptional(
      JsonPointer pointer, String expectation, Predicate<JsonNode> isValid) {
    return isAbsent(pointer) ? null : readRequired(pointer, expectation, isValid);
  }

  /** Returns the value at {@code pointer}, or null after adding an error. */
  private @Nullable JsonNode readRequired(
      JsonPointer pointer, String expectation, Predicate<JsonNode> isValid) {
    JsonNode value = document.getRoot().at(pointer);
    if (isValid.test(value)) {
      return value;
    }
    document.addError(pointer, "is " + describeValue(value) + ", expected " + expectation);
    return null;
  }
}
