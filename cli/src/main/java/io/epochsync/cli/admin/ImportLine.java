package io.epochsync.cli.admin;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;

/** What the command reads of a line to import. {@code patient} is empty if the line has none. */
record ImportLine(String patient, boolean hasRecords) {
  static ImportLine parse(byte[] content) {
    String patient = "";
    boolean hasRecords = false;
    try (JsonParser parser = Json.MAPPER.createParser(content)) {
      parser.nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        JsonToken token = parser.nextToken();
        if (token == JsonToken.VALUE_STRING && name.equals("patient")) {
          patient = parser.getText();
        } else if (token == JsonToken.START_ARRAY && name.equals("records")) {
          while (parser.nextToken() == JsonToken.START_OBJECT) {
            if (!patient.isEmpty()) {
              return new ImportLine(patient, true); // Avoids parsing most of the line.
            }
            hasRecords = true;
            parser.skipChildren();
          }
        } else {
          parser.skipChildren();
        }
      }
    } catch (IOException _) {
      // The server reports the malformed line.
    }
    return new ImportLine(patient, hasRecords);
  }
}
