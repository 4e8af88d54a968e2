package io.docfed.server.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.admission.Ticket;
import io.docfed.mediator.amendment.AmendmentOutcome;
import io.docfed.mediator.amendment.TransactionPlan;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.json.JsonInput;
import io.docfed.model.schema.Schema;
import io.docfed.server.http.Exchange;
import io.docfed.server.http.Route;
import io.docfed.server.json.Json;
import io.docfed.server.json.JsonFields;
import io.docfed.server.request.ActiveRequest;
import io.docfed.server.request.Operation;
import io.docfed.server.runtime.Transactions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Amendments of several documents that commit together. */
public final class TransactionEndpoint {
  private static final long TIMEOUT_MILLIS = 120_000;
  private static final int PART_BYTES = 64 << 10;
  private static final int MAX_AUDITED_ID_LENGTH = 256;
  private static final List<String> FIELD_NAMES =
      List.of("amendment_id", "type", "reason", "amendments");

  private final Supplier<Schema> schema;
  private final Transactions transactions;

  public TransactionEndpoint(Supplier<Schema> schema, Transactions transactions) {
    this.schema = schema;
    this.transactions = transactions;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.createStreaming("/v1/transactions", Role.OFFICER, Operation.AMENDMENT, this::commit));
  }

  private void commit(Exchange exchange) throws IOException {
    ActiveRequest request = exchange.request();
    AmendmentEndpoints.runBeforeAmendment(() -> request.start(TIMEOUT_MILLIS));
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    AmendmentOutcome refusal = readBody(exchange, body);
    if (refusal != null) {
      AmendmentEndpoints.writeOutcome(exchange, refusal);
      return;
    }
    List<byte[]> amendments = new ArrayList<>();
    JsonFields fields = new JsonFields(splitBody(body.toByteArray(), amendments), FIELD_NAMES);
    String amendmentId = fields.getString("amendment_id");
    if (!fields.getString("type").equals(schema.get().name())) {
      throw JsonFields.createInvalid("type", "must be \"" + schema.get().name() + "\"");
    }
    if (amendments.isEmpty()) {
      throw JsonFields.createInvalid("amendments", "must be an array of at least one object");
    }
    TransactionPlan plan =
        TransactionPlan.createFixed(amendmentId, fields.findString("reason"), amendments);
    List<String> auditedValues = Lists.newArrayList(amendmentId);
    for (byte[] amendment : amendments) {
      auditedValues.add(readDocumentId(amendment));
    }
    request.describe(request.getText(), auditedValues);
    AmendmentEndpoints.runBeforeAmendment(request::auditStart);
    exchange.checkAccess();
    AmendmentEndpoints.writeOutcome(exchange, transactions.commitPlan(plan, request));
  }

  /** Returns the text of the field id, before its validation, or "" if there is none. */
  private static String readDocumentId(byte[] amendment) throws IOException {
    try (JsonParser parser = JsonInput.MAPPER.createParser(amendment)) {
      parser.nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        if (parser.nextToken().isScalarValue() && name.equals("id")) {
          return Ascii.truncate(parser.getText(), MAX_AUDITED_ID_LENGTH, "...");
        }
        parser.skipChildren();
      }
      return "";
    }
  }

  /**
   * Returns the outcome of a body beyond the memory limit, or null. A slow client holds no slot.
   */
  private @Nullable AmendmentOutcome readBody(Exchange exchange, ByteArrayOutputStream body)
      throws IOException {
    Ticket ticket = exchange.request().getTicket();
    ticket.suspend();
    InputStream input = exchange.getBodyStream();
    for (byte[] part = input.readNBytes(PART_BYTES);
        part.length > 0;
        part = input.readNBytes(PART_BYTES)) {
      TransactionPlan.checkSize(0, (long) body.size() + part.length);
      try {
        ticket.reserveMemory(3L * part.length);
      } catch (DocfedException e) {
        if (e.getCode() != ErrorCode.LIMIT_EXCEEDED) {
          throw e;
        }
        return transactions.refuseOversizedBody(body.toByteArray(), e);
      }
      body.write(part);
    }
    AmendmentEndpoints.runBeforeAmendment(
        () -> ticket.resume(requireNonNull(exchange.request().findContext()).getDeadline()));
    return null;
  }

  /** Adds each amendment's exact bytes to the list, and returns the other fields. */
  private static ObjectNode splitBody(byte[] body, List<byte[]> amendments) throws IOException {
    ObjectNode fields = Json.createObject();
    try (JsonParser parser = JsonInput.MAPPER.createParser(body)) {
      if (parser.nextToken() != JsonToken.START_OBJECT
          || parser.currentLocation().getByteOffset() < 0) {
        throw new DocfedException(
            ErrorCode.INVALID_REQUEST, "the body must be a JSON object in UTF-8");
      }
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        JsonToken token = parser.nextToken();
        if (name.equals("amendments") && token == JsonToken.START_ARRAY) {
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            int start = (int) parser.currentTokenLocation().getByteOffset();
            parser.skipChildren();
            amendments.add(
                Arrays.copyOfRange(body, start, (int) parser.currentLocation().getByteOffset()));
            TransactionPlan.checkSize(amendments.size(), 0);
          }
        } else if (token == JsonToken.VALUE_STRING || token == JsonToken.VALUE_NULL) {
          fields.put(name, parser.getValueAsString());
        } else {
          // JsonFields then names the unknown field, or the expected type.
          fields.put(name, false);
          parser.skipChildren();
        }
      }
      if (parser.nextToken() != null) {
        throw new DocfedException(
            ErrorCode.INVALID_REQUEST, "the body has content after its closing brace");
      }
    }
    return fields;
  }
}
