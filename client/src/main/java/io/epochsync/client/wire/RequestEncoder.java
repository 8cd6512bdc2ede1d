package io.epochsync.client.wire;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.epochsync.client.store.Identity;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.PullRequest;
import java.io.UnsupportedEncodingException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes the JSON bodies of a tablet's requests. Stateless. */
public final class RequestEncoder {
  public static final String TEAMS_PATH = "/v1/teams";
  public static final String POLICY_PATH = "/v1/policy";
  public static final String PUSH_PATH = "/v1/push";
  public static final String STATUS_PATH = "/v1/writes/status";
  public static final String PEER_PATH_PREFIX = "/health/peer?url=";

  private static final byte[] KEY = toBytes("{\"key\":");
  private static final byte[] PATIENT = toBytes(",\"patient\":");

  private RequestEncoder() {}

  /** Returns the path and query of a watch of the node at {@code baseUrl}. */
  @SuppressWarnings("JdkObsolete") // The overload with a Charset needs Android 13.
  public static String getPeerPath(String baseUrl) {
    try {
      return PEER_PATH_PREFIX + URLEncoder.encode(baseUrl, "UTF-8");
    } catch (UnsupportedEncodingException e) {
      throw new AssertionError(e);
    }
  }

  public static String getPullPath(String team) {
    return TEAMS_PATH + "/" + encodeSegment(team) + "/pull";
  }

  public static boolean isPushOrPullPath(String path) {
    return path.equals(PUSH_PATH) || (path.startsWith(TEAMS_PATH) && path.endsWith("/pull"));
  }

  public static String getHeldPath(String patient) {
    return "/v1/patients/" + encodeSegment(patient) + "/held";
  }

  public static String getWithdrawalPath(String patient) {
    return getHeldPath(patient) + "/withdraw";
  }

  /** A key has no character that JSON escapes. */
  public static byte[] encodeWithdrawal(String key) {
    return toBytes("{\"keys\":[\"" + key + "\"]}");
  }

  /** '|' is the only character of an identifier that a URL path does not permit. */
  static String encodeSegment(String identifier) {
    return identifier.replace("|", "%7C");
  }

  public static byte[] encodePull(PullRequest request) {
    return encodePull(request, null);
  }

  /** Encodes a pull, which names {@code owner} if it is sent without a token. */
  public static byte[] encodePull(PullRequest request, @Nullable Identity owner) {
    ByteWriter output =
        new ByteWriter(256).writeRaw(toBytes("{\"maxBytes\":" + request.maxBytes()));
    writeOptionalMember("cursor", request.cursor(), output);
    writeOptionalMember("store", request.store(), output);
    if (owner != null) {
      writeOptionalMember("user", owner.user(), output);
      writeOptionalMember("device", owner.device(), output);
    }
    if (request.isErasurePending()) {
      output.writeRaw(toBytes(",\"isErasurePending\":true"));
    }
    if (request.fromHead()) {
      output.writeRaw(toBytes(",\"from\":\"head\""));
    }
    if (request.waitSeconds() > 0) {
      output.writeRaw(toBytes(",\"waitSeconds\":" + request.waitSeconds()));
    }
    if (request.isSinglePage()) {
      output.writeRaw(toBytes(",\"isSinglePage\":true"));
    }
    if (request.hasPriorityPatients()) {
      writeStrings(request.priorityPatients(), output.writeRaw(toBytes(",\"priorityPatients\":")));
    }
    if (!request.uploadPatients().isEmpty()) {
      writeStrings(request.uploadPatients(), output.writeRaw(toBytes(",\"uploadPatients\":")));
    }
    if (request.follow()) {
      output.writeRaw(toBytes(",\"follow\":true"));
    }
    return output.writeByte('}').toByteArray();
  }

  /** Encodes a status call, which has only the IDs of {@code writes}. */
  public static byte[] encodeStatusCall(List<LocalWrite> writes) {
    ByteWriter output = new ByteWriter().writeRaw(toBytes("{\"writes\":"));
    writeArray(
        writes,
        output,
        write -> {
          writeString(write.mutation().key(), output.writeRaw(KEY));
          writeString(write.mutation().patient(), output.writeRaw(PATIENT));
          writeStrings(write.listRecords(), output.writeRaw(toBytes(",\"records\":")));
          output.writeByte('}');
        });
    return output.writeByte('}').toByteArray();
  }

  private static void writeOptionalMember(String name, @Nullable String value, ByteWriter output) {
    if (value != null) {
      writeString(value, output.writeRaw(toBytes(",\"" + name + "\":")));
    }
  }

  private static void writeStrings(Collection<String> texts, ByteWriter output) {
    writeArray(texts, output, text -> writeString(text, output));
  }

  private static <T> void writeArray(
      Collection<T> elements, ByteWriter output, Consumer<T> elementWriter) {
    output.writeByte('[');
    boolean isFirst = true;
    for (T element : elements) {
      if (!isFirst) {
        output.writeByte(',');
      }
      isFirst = false;
      elementWriter.accept(element);
    }
    output.writeByte(']');
  }

  private static void writeString(String text, ByteWriter output) {
    output
        .writeByte('"')
        .writeRaw(JsonStringEncoder.getInstance().quoteAsUTF8(text))
        .writeByte('"');
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
