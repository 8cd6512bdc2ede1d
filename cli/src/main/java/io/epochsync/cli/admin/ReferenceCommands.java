package io.epochsync.cli.admin;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.cli.TextFiles;
import io.epochsync.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code admin reference} commands. */
@Command(name = "reference", description = "Publish data for every tablet, such as a drug list.")
final class ReferenceCommands extends AdminSubcommand {
  /** Indentation and UTF-16 make a file larger than its request. */
  private static final long MAX_FILE_BYTES = 8L * Limits.MAX_REQUEST_BYTES;

  @Command(name = "publish", description = "Publish a JSON file, which must have no patient data.")
  void publishCollection(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "VERSION", description = "An integer above the current version.")
          long version,
      @Parameters(paramLabel = "FILE") Path file)
      throws IOException {
    String path = buildPath("/reference/{}", name);
    JsonNode result =
        getClient().send("PUT", path, "application/json", encodeDocument(version, file));
    getOutput()
        .printResult(
            result,
            "Version %d of %s is published, with %d bytes."
                .formatted(version, name, result.path("bytes").asInt()));
  }

  @Command(name = "list", description = "List the collections and their versions.")
  void listCollections() throws IOException {
    JsonNode collections = getClient().send("GET", "/reference").path("collections");
    Output.Listing listing = getOutput().beginListing("collections");
    listing.printRows(collections);
    listing.finish();
  }

  /** Returns the request's body, in which each number has the digits of {@code file}. */
  static byte[] encodeDocument(long version, Path file) throws IOException {
    if (Files.isRegularFile(file) && Files.size(file) > MAX_FILE_BYTES) {
      throw createSizeError(file);
    }
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (JsonParser parser = Json.MAPPER.createParser(TextFiles.readText(file));
        JsonGenerator generator = Json.MAPPER.createGenerator(body)) {
      generator.writeStartObject();
      generator.writeNumberField("version", version);
      generator.writeFieldName("content");
      copyValue(parser.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION), generator);
      generator.writeEndObject();
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      throw new IOException(
          file
              + (location == null ? "" : ":" + location.getLineNr() + ":" + location.getColumnNr())
              + ": expected one JSON value: "
              + e.getOriginalMessage(),
          e);
    }
    if (body.size() > Limits.MAX_REQUEST_BYTES) {
      throw createSizeError(file);
    }
    return body.toByteArray();
  }

  private static void copyValue(JsonParser parser, JsonGenerator generator) throws IOException {
    do {
      if (parser.nextToken() == null) {
        throw new JsonParseException(parser, "the file is empty");
      } else if (parser.currentToken().isNumeric()) {
        generator.writeNumber(parser.getText());
      } else {
        generator.copyCurrentEvent(parser);
      }
    } while (!parser.getParsingContext().inRoot());
    if (parser.nextToken() != null) {
      throw new JsonParseException(parser, "a second value follows; put all values in one array");
    }
  }

  private static IOException createSizeError(Path file) {
    return new IOException(
        file
            + " exceeds the limit of "
            + Limits.MAX_REQUEST_BYTES
            + " bytes without whitespace; split the collection");
  }
}
