package io.docfed.mediator.amendment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.model.DocfedException;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.json.JsonInput;
import io.docfed.model.value.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** Sends the requests of an officer whose row filter selects one region. */
abstract class SharedIdFixture extends AmendmentFixture {
  static final DocumentId ID = DocumentId.of(1);
  private static final ChangeFormat FORMAT = new ChangeFormat(0, 10, false);
  static final String SET_NOTE = "'set': {'note': 'overwritten'}";

  SharedIdFixture(String federationText) {
    super(FederationLoader.parse(federationText));
  }

  final void publishRow(String sourceName, Row header) {
    sources.publishRow(
        federation.getShard(federation.findSource(sourceName), ID),
        ID,
        federation.getSchema().getHeader(),
        header);
  }

  /** Returns the responses to a history, a preview and an amendment of the region's officer. */
  final List<String> sendRequestsAs(String region) throws IOException {
    Principal user =
        new Principal("ann", Role.OFFICER, new AccessPolicy("region = '" + region + "'", Set.of()));
    String body = createBody("by-" + region, SET_NOTE);
    return List.of(
        describeResponse(
            output -> coordinator.writeHistory(ID, Long.MAX_VALUE, 10, FORMAT, user, output)),
        describeResponse(
            output -> coordinator.writePreview(toStream(body), FORMAT, user, (_, _) -> {}, output)),
        describeRefusal(send(coordinator, body, user)));
  }

  final List<String> readHistoryVersions(String rowFilter, long beforeVersion) throws IOException {
    Principal user = new Principal("ann", Role.OFFICER, new AccessPolicy(rowFilter, Set.of()));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    coordinator.writeHistory(ID, beforeVersion, 10, FORMAT, user, output);
    return JsonInput.MAPPER.readTree(output.toByteArray()).findValuesAsText("version");
  }

  private interface ResponseWriter {
    void writeResponse(ByteArrayOutputStream output) throws IOException;
  }

  private static String describeResponse(ResponseWriter writer) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      writer.writeResponse(output);
      return output.toString(UTF_8);
    } catch (DocfedException e) {
      return e.getCode() + ": " + e.getMessage();
    }
  }
}
