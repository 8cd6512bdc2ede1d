package io.epochsync.client.wire;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.epochsync.client.store.Identity;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.TeamRoute;
import io.epochsync.protocol.WireName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the JSON responses and tokens that a tablet receives. Unknown members are skipped, so
 * that a server can add some. A body of another shape causes {@link MalformedDataException}.
 * Stateless.
 */
public final class ResponseDecoder {
  static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNumberLength(Limits.MAX_REQUEST_BYTES)
                  .maxNameLength(Limits.MAX_REQUEST_BYTES)
                  .build())
          .build();

  interface ElementReader<T> {
    T read(JsonParser parser) throws IOException;
  }

  private ResponseDecoder() {}

  /** Returns the results of a status call for {@code writeCount} writes, in order. */
  public static List<WriteStatus> decodeStatuses(byte[] body, int writeCount) {
    List<WriteStatus> results = readArrayMember(body, "results", ResponseDecoder::readStatus);
    if (results.size() != writeCount) {
      throw new MalformedDataException(
          "response has " + results.size() + " results, expected " + writeCount);
    }
    return results;
  }

  /** Returns the {@code accessiblePatients} of a status call. Release 0.3.0 names none. */
  public static Set<String> decodeAccessiblePatients(byte[] body) {
    List<String> patients =
        findArrayMember(body, "accessiblePatients", ResponseDecoder::readString);
    return patients == null ? Collections.emptySet() : new HashSet<>(patients);
  }

  /**
   * Returns the user and the device of {@code token}, or null if it is not a JWT with {@code
   * userClaim}. Only the server verifies the signature.
   */
  public static @Nullable Identity decodeIdentity(
      String token, String userClaim, String deviceClaim) {
    String[] parts = token.split("\\.", -1);
    if (parts.length != 3) {
      return null;
    }
    String user = null;
    String device = null;
    try (JsonParser parser = JSON.createParser(Base64.getUrlDecoder().decode(parts[1]))) {
      parser.nextToken();
      requireToken(parser, JsonToken.START_OBJECT);
      for (String name = nextMember(parser); name != null; name = nextMember(parser)) {
        if (name.equals(userClaim)) {
          user = readString(parser);
        } else if (name.equals(deviceClaim)) {
          device = readString(parser);
        } else {
          parser.skipChildren();
        }
      }
    } catch (IOException | MalformedDataException | IllegalArgumentException e) {
      return null;
    }
    return user == null ? null : new Identity(user, device);
  }

  /** Returns false also for a problem document, whose {@code status} is a number. */
  public static boolean isPeerUnreachable(byte[] body) {
    try (JsonParser parser = JSON.createParser(body)) {
      parser.nextToken();
      requireToken(parser, JsonToken.START_OBJECT);
      for (String name = nextMember(parser); name != null; name = nextMember(parser)) {
        if (name.equals("status")) {
          return parser.getText().equals("unreachable");
        }
        parser.skipChildren();
      }
      return false;
    } catch (IOException e) {
      throw new MalformedDataException(
          "response of " + body.length + " bytes is not valid JSON", e);
    }
  }

  public static List<AwaitingWrite> decodeAwaitingWrites(byte[] body) {
    return readArrayMember(body, "held", ResponseDecoder::readAwaitingWrite);
  }

  /** Returns the {@code capabilities} of a team list. Release 0.4.0 names none. */
  public static List<String> decodeCapabilities(byte[] body) {
    List<String> names = findArrayMember(body, "capabilities", ResponseDecoder::readString);
    return names == null ? Collections.emptyList() : names;
  }

  public static List<TeamRoute> decodeTeams(byte[] body) {
    return readArrayMember(body, "teams", ResponseDecoder::readTeam);
  }

  /**
   * Decodes a response whose status is not 200. A body that is not a problem, such as a load
   * balancer's, gives an empty code.
   *
   * @param retryAfter the {@code Retry-After} header in seconds
   */
  public static Problem decodeProblem(int status, @Nullable String retryAfter, byte[] body) {
    long retryAfterMillis =
        retryAfter != null && retryAfter.matches("[0-9]{1,6}")
            ? Long.parseLong(retryAfter) * 1000
            : 0;
    String code = "";
    String detail = "the response has no detail";
    List<String> replicas = Collections.emptyList();
    try (JsonParser parser = JSON.createParser(body)) {
      parser.nextToken();
      requireToken(parser, JsonToken.START_OBJECT);
      for (String name = nextMember(parser); name != null; name = nextMember(parser)) {
        switch (name) {
          case "code" -> code = readString(parser);
          case "detail" -> detail = readString(parser);
          case "replicas" -> replicas = readArray(parser, ResponseDecoder::readString);
          default -> parser.skipChildren();
        }
      }
    } catch (IOException | MalformedDataException e) {
      detail = "the response body of " + body.length + " bytes is not a problem document";
    }
    return new Problem(status, code, detail, replicas, retryAfterMillis);
  }

  static <T> List<T> readArrayMember(
      byte[] body, String memberName, ElementReader<T> elementReader) {
    return requireMember(findArrayMember(body, memberName, elementReader), memberName);
  }

  private static <T> @Nullable List<T> findArrayMember(
      byte[] body, String memberName, ElementReader<T> elementReader) {
    return findMember(body, memberName, parser -> readArray(parser, elementReader));
  }

  static <T> T readMember(byte[] body, String memberName, ElementReader<T> reader) {
    return requireMember(findMember(body, memberName, reader), memberName);
  }

  private static <T> @Nullable T findMember(
      byte[] body, String memberName, ElementReader<T> reader) {
    T value = null;
    try (JsonParser parser = JSON.createParser(body)) {
      parser.nextToken();
      requireToken(parser, JsonToken.START_OBJECT);
      for (String name = nextMember(parser); name != null; name = nextMember(parser)) {
        if (name.equals(memberName)) {
          value = reader.read(parser);
        } else {
          parser.skipChildren();
        }
      }
    } catch (IOException e) {
      throw new MalformedDataException(
          "response of " + body.length + " bytes is not valid JSON", e);
    }
    return value;
  }

  private static WriteStatus readStatus(JsonParser parser) throws IOException {
    requireToken(parser, JsonToken.START_OBJECT);
    String statusName = "";
    String reasonName = null;
    List<String> purgedRecords = Collections.emptyList();
    long version = 0;
    boolean duplicate = false;
    boolean mayHaveExpired = false;
    List<MutationResult.Conflict> conflicts = Collections.emptyList();
    String detail = null;
    for (String name = nextMember(parser); name != null; name = nextMember(parser)) {
      switch (name) {
        case "status" -> statusName = readString(parser);
        case "reason" -> reasonName = readString(parser);
        case "purgedRecords" -> purgedRecords = readArray(parser, ResponseDecoder::readString);
        case "version" -> version = parser.getLongValue();
        case "duplicate" -> duplicate = parser.getBooleanValue();
        case "mayHaveExpired" -> mayHaveExpired = parser.getBooleanValue();
        case "conflicts" -> conflicts = readArray(parser, ResponseDecoder::readConflict);
        case "detail" -> detail = readString(parser);
        default -> parser.skipChildren();
      }
    }
    if (statusName.equals("unknown")) {
      return new WriteStatus(null, purgedRecords, mayHaveExpired);
    }
    MutationResult.Status status =
        requireMember(WireName.find(MutationResult.Status.values(), statusName), "status");
    return new WriteStatus(
        MutationResult.createFromResponse(
            status, reasonName, version, duplicate, conflicts, detail, purgedRecords),
        purgedRecords,
        false);
  }

  private static AwaitingWrite readAwaitingWrite(JsonParser parser) throws IOException {
    requireToken(parser, JsonToken.START_OBJECT);
    Map<String, String> texts = new HashMap<>();
    List<MutationResult.Conflict> conflicts = null;
    for (String name = nextMember(parser); name != null; name = nextMember(parser)) {
      switch (name) {
        case "key", "user", "reason", "heldAt" -> texts.put(name, readString(parser));
        case "conflicts" -> conflicts = readArray(parser, ResponseDecoder::readConflict);
        default -> parser.skipChildren();
      }
    }
    return new AwaitingWrite(
        requireMember(texts.get("key"), "key"),
        requireMember(texts.get("user"), "user"),
        requireMember(texts.get("reason"), "reason"),
        requireMember(texts.get("heldAt"), "heldAt"),
        conflicts);
  }

  private static MutationResult.Conflict readConflict(JsonParser parser) throws IOException {
    requireToken(parser, JsonToken.START_OBJECT);
    String record = null;
    String field = null;
    String rule = null;
    String check = null;
    for (String name = nextMember(parser); name != null; name = nextMember(parser)) {
      switch (name) {
        case "record" -> record = readString(parser);
        case "field" -> field = readString(parser);
        case "rule" -> rule = readString(parser);
        case "check" -> check = readString(parser);
        default -> parser.skipChildren();
      }
    }
    return new MutationResult.Conflict(requireMember(record, "record"), field, rule, check);
  }

  private static TeamRoute readTeam(JsonParser parser) throws IOException {
    requireToken(parser, JsonToken.START_OBJECT);
    String team = null;
    List<String> replicas = Collections.emptyList();
    for (String name = nextMember(parser); name != null; name = nextMember(parser)) {
      switch (name) {
        case "team" -> team = readString(parser);
        case "replicas" -> replicas = readArray(parser, ResponseDecoder::readString);
        default -> parser.skipChildren();
      }
    }
    return new TeamRoute(requireMember(team, "team"), replicas);
  }

  /** Advances to the next value other than JSON null and returns its name, or null at the end. */
  static @Nullable String nextMember(JsonParser parser) throws IOException {
    String name = parser.nextFieldName();
    while (name != null && parser.nextToken() == JsonToken.VALUE_NULL) {
      name = parser.nextFieldName();
    }
    return name;
  }

  static <T> List<T> readArray(JsonParser parser, ElementReader<T> elementReader)
      throws IOException {
    requireToken(parser, JsonToken.START_ARRAY);
    List<T> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(elementReader.read(parser));
    }
    return elements;
  }

  static String readString(JsonParser parser) throws IOException {
    requireToken(parser, JsonToken.VALUE_STRING);
    return parser.getText();
  }

  static void requireToken(JsonParser parser, JsonToken expected) {
    if (parser.currentToken() != expected) {
      throw new MalformedDataException(
          "response has token " + parser.currentToken() + ", expected " + expected);
    }
  }

  static <T> T requireMember(@Nullable T value, String name) {
    if (value == null) {
      throw new MalformedDataException(
          "response member \"" + name + "\" is missing or has an unknown value");
    }
    return value;
  }
}
