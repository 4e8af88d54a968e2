package io.docfed.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import io.docfed.model.json.JsonInput;
import io.docfed.server.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT, an UPDATE or a DELETE, as the queries that carry it out.
 *
 * @param rowsSql selects a row for each document. That of an UPDATE or a DELETE begins with the id
 *     and the version, and all other columns are new values under their fields' names
 * @param returningSql takes the changed ids as one more parameter, or is null without RETURNING
 * @param inputSql the query of an INSERT, or null
 */
record WriteStatement(
    Kind kind,
    String sql,
    String rowsSql,
    @Nullable String returningSql,
    @Nullable String inputSql,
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
}
