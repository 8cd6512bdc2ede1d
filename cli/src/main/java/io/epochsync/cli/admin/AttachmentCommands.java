package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.epochsync.protocol.AttachmentDescriptor;
import io.epochsync.protocol.MalformedDataException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code admin attachment} commands. */
@Command(name = "attachment", description = "Download attachments, and control their deletion.")
final class AttachmentCommands extends AdminSubcommand {
  @Command(name = "download", description = "Save the attachment of a record as a new file.")
  void downloadAttachment(
      @Parameters(paramLabel = "PATIENT") String patient,
      @Parameters(paramLabel = "RECORD") String record,
      @Parameters(paramLabel = "FILE") Path file,
      @Option(
              names = "--key",
              paramLabel = "KEY",
              description = "Read it from this held or discarded write.")
          @Nullable String key)
      throws IOException {
    Path directory = file.toAbsolutePath().getParent();
    if (Files.exists(file) || directory == null || !Files.isDirectory(directory)) {
      throw new IOException(file + " must be a new file in an existing directory");
    }
    AttachmentDescriptor descriptor = readDescriptor(patient, record, key);
    String path = buildPath("/patients/{}/attachments/{}/chunks/", patient, record);
    String query = "?keyHash=" + descriptor.computeKeyHash() + new Filter("key", key).encode();
    Path temporary = Files.createTempFile(directory, "unfinished", ".tmp");
    try {
      try (OutputStream output = Files.newOutputStream(temporary)) {
        for (int index = 0; index < descriptor.chunkHashes().size(); index++) {
          byte[] chunk =
              getClient()
                  .sendBytes(
                      "GET",
                      path + index + query,
                      "application/json",
                      AttachmentDescriptor.CHUNK_MEDIA_TYPE,
                      new byte[0],
                      List.of());
          if (!descriptor.matchesChunk(index, chunk)) {
            throw new IOException("chunk " + index + " does not match its hash");
          }
          output.write(chunk);
        }
      }
      Files.move(temporary, file);
    } finally {
      Files.deleteIfExists(temporary);
    }
    getOutput()
        .printResult(
            Json.MAPPER
                .createObjectNode()
                .put("size", descriptor.size())
                .put("mediaType", descriptor.mediaType()),
            "%s has %d bytes, which their author has labelled %s."
                .formatted(file, descriptor.size(), descriptor.mediaType()));
  }

  @Command(
      name = "enable-deletion",
      description =
          "Let the purges of a restored cluster delete attachments. Never do this in a drill.")
  void enableDeletion() throws IOException {
    getOutput()
        .printResult(
            getClient().send("PUT", "/attachment-deletion"), "Purges now delete attachments.");
  }

  private AttachmentDescriptor readDescriptor(String patient, String record, @Nullable String key)
      throws IOException {
    JsonNode elements =
        key == null
            ? getClient().send("GET", buildPath("/patients/{}", patient)).path("records")
            : getClient()
                .send("GET", buildPath("/patients/{}/held/{}", patient, key))
                .path("operations");
    JsonNode field =
        elements
            .valueStream()
            .filter(element -> element.path("record").asText().equals(record))
            .map(
                element ->
                    element.path(key == null ? "fields" : "set").path(AttachmentDescriptor.FIELD))
            .reduce(
                MissingNode.getInstance(),
                (earlier, later) -> later.isMissingNode() ? earlier : later);
    if (field.isMissingNode()) {
      throw new IOException(
          "record " + record + " has no attachment" + (key == null ? "" : " in the write " + key));
    }
    try {
      return new AttachmentDescriptor(
          field.path("size").asInt(-1),
          field.path("mediaType").asText(),
          field.path("encryptionKey").asText(),
          field.path("chunkHashes").valueStream().map(JsonNode::asText).toList());
    } catch (MalformedDataException e) {
      throw new IOException("record " + record + " is invalid: " + e.getMessage(), e);
    }
  }
}
