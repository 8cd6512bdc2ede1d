package io.epochsync.client.wire;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.epochsync.client.store.Upload;
import io.epochsync.protocol.AttachmentDescriptor;
import io.epochsync.protocol.MalformedDataException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The paths and the JSON of attachments and reference data. A body of another shape causes {@link
 * MalformedDataException}. Stateless.
 */
public final class FileMessages {
  public static final String REFERENCE_PATH = "/v1/reference";

  private static final Pattern DOCUMENT_START =
      Pattern.compile("\\{\"version\":([1-9][0-9]{0,15}),\"content\":");
  private static final int MAX_DOCUMENT_START_BYTES = 64;

  /** One version of a collection. {@code content} is JSON text, and empty in a listing. */
  public record Document(String name, long version, byte[] content) {}

  private FileMessages() {}

  public static String getCollectionPath(String name) {
    return REFERENCE_PATH + "/" + RequestEncoder.encodeSegment(name);
  }

  /** Returns the path of the chunk {@code index}, or of the listing if that is null. */
  public static String getAttachmentPath(
      String patient, String record, @Nullable Integer index, String keyHash) {
    return "/v1/patients/"
        + RequestEncoder.encodeSegment(patient)
        + "/attachments/"
        + RequestEncoder.encodeSegment(record)
        + (index == null ? "" : "/chunks/" + index)
        + "?keyHash="
        + keyHash;
  }

  /** As {@link #getAttachmentPath}. A key has no character that a query escapes. */
  public static String getUploadPath(Upload upload, @Nullable Integer index) {
    return getAttachmentPath(upload.patient(), upload.record(), index, upload.keyHash())
        + "&key="
        + upload.key();
  }

  /** An ID has no character that JSON escapes. */
  public static byte[] encodeStatusCall(Upload upload) {
    return ("{\"writes\":[{\"key\":\""
            + upload.key()
            + "\",\"patient\":\""
            + upload.patient()
            + "\",\"records\":[\""
            + upload.record()
            + "\"]}]}")
        .getBytes(StandardCharsets.UTF_8);
  }

  public static String formatDescriptor(AttachmentDescriptor descriptor) {
    return "{\"size\":"
        + descriptor.size()
        + ",\"mediaType\":\""
        + descriptor.mediaType()
        + "\",\"encryptionKey\":\""
        + descriptor.encryptionKey()
        + "\",\"chunkHashes\":["
        + descriptor.chunkHashes().stream()
            .map(hash -> '"' + hash + '"')
            .collect(Collectors.joining(","))
        + "]}";
  }

  public static AttachmentDescriptor parseDescriptor(String json) {
    byte[] bytes = json.getBytes(StandardCharsets.UTF_8);
    return new AttachmentDescriptor(
        ResponseDecoder.readMember(bytes, "size", JsonParser::getIntValue),
        ResponseDecoder.readMember(bytes, "mediaType", ResponseDecoder::readString),
        ResponseDecoder.readMember(bytes, "encryptionKey", ResponseDecoder::readString),
        ResponseDecoder.readArrayMember(bytes, "chunkHashes", ResponseDecoder::readString));
  }

  /** Returns the indexes of the chunks that the server has. */
  public static List<Integer> decodeChunks(byte[] body) {
    return ResponseDecoder.readArrayMember(body, "chunks", JsonParser::getIntValue);
  }

  /** A captive portal answers every request with status 200. */
  public static void requireStoredChunk(byte[] body, int index) {
    if (ResponseDecoder.readMember(body, "index", JsonParser::getIntValue) != index) {
      throw new MalformedDataException("the response does not confirm chunk " + index);
    }
  }

  public static List<Document> decodeCollections(byte[] body) {
    return ResponseDecoder.readArrayMember(body, "collections", FileMessages::readSummary);
  }

  public static Document decodeDocument(String name, byte[] body) {
    Matcher start =
        DOCUMENT_START.matcher(
            new String(
                body,
                0,
                Math.min(body.length, MAX_DOCUMENT_START_BYTES),
                StandardCharsets.ISO_8859_1));
    // Reading a member checks the syntax of the whole body.
    long version = ResponseDecoder.readMember(body, "version", JsonParser::getLongValue);
    if (!start.lookingAt() || body[body.length - 1] != '}') {
      throw new MalformedDataException(
          "collection " + name + " is not a document with a version and content");
    }
    return new Document(name, version, Arrays.copyOfRange(body, start.end(), body.length - 1));
  }

  private static Document readSummary(JsonParser parser) throws IOException {
    ResponseDecoder.requireToken(parser, JsonToken.START_OBJECT);
    String name = "";
    long version = 0;
    for (String member = ResponseDecoder.nextMember(parser);
        member != null;
        member = ResponseDecoder.nextMember(parser)) {
      if (member.equals("name")) {
        name = ResponseDecoder.readString(parser);
      } else if (member.equals("version")) {
        version = parser.getLongValue();
      } else {
        parser.skipChildren();
      }
    }
    return new Document(name, version, new byte[0]);
  }
}
