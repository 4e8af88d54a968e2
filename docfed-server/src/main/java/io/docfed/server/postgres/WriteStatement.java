package io.docfed.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.json.JsonInput;
import io.docfed.model.json.JsonNulls;
import io.docfed.server.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT, an UPDATE or a DELETE, as the queries that carry it out.
 *
 * @param rowsSql selects a row for each document. That of an UPDATE or a DELETE begins with the id
 *     and the version, and all other columns are new values under their fields' names
 * @param returningSql takes the changed ids as one more parameter, or is null without RETURNING
 * @param inputSql the query of an INSERT, or null
 * @param requiredJsonNames the assigned fields of the type JSON that are not nullable
 */
record WriteStatement(
    Kind kind,
    String sql,
    String rowsSql,
    @Nullable String returningSql,
    @Nullable String inputSql,
    List<String> requiredJsonNames,
    int rowsParameterCount,
    int parameterCount) {
  enum Kind {
    INSERT,
    UPDATE,
    DELETE;

    String formatTag(long documentCount) {
      return this + (this == INSERT ? " 0 " : " ") + documentCount;
    }
  }

  /** Returns the amendment of one row of {@link #rowsSql}, whose values keep their exact text. */
  byte[] createAmendment(byte[] row, boolean expectsVersion) {
    String text = new String(row, UTF_8);
    checkRequiredJson(text);
    if (kind == Kind.INSERT) {
      return ("{\"create\":" + text + "}").getBytes(UTF_8);
    }
    try (JsonParser parser = JsonInput.MAPPER.createParser(text)) {
      parser.nextToken();
      parser.nextValue();
      String id = new String(Json.encode(parser.getText()), UTF_8);
      parser.nextValue();
      String version = expectsVersion ? parser.getText() : "null";
      parser.nextToken();
      String change =
          kind == Kind.DELETE
              ? "\"drop\":true"
              : "\"set\":{" + text.substring((int) parser.currentTokenLocation().getCharOffset());
      return "{\"id\":%s,\"expected_version\":%s,%s}"
          .formatted(id, version, change)
          .getBytes(UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An amendment would take SQL's NULL in such a field for JSON's null. */
  private void checkRequiredJson(String row) {
    if (requiredJsonNames.isEmpty()) {
      return;
    }
    try {
      JsonNode values = JsonInput.MAPPER.readTree(row);
      for (String name : requiredJsonNames) {
        if (values.path(name).isNull() && !values.path(JsonNulls.KEY).has(name)) {
          throw new DocfedException(
              ErrorCode.INVALID_REQUEST, name + " is required, and cannot be NULL");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
