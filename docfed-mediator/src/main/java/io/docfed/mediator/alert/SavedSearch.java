package io.docfed.mediator.alert;

import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.mediator.query.QueryRequestCodec;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.time.Instant;
import java.util.Arrays;

/**
 * A search whose owner is alerted when a document starts or stops matching it. Only its role
 * changes.
 *
 * @param role that of the owner's latest request for searches or alerts
 * @param policyHash that of the owner's policy when the search was saved
 * @param encodedQuery takes a fraction of the heap of the decoded request
 * @param snapshot no commit up to this one causes an alert
 */
public record SavedSearch(
    String id,
    Owner owner,
    Role role,
    long policyHash,
    String name,
    byte[] encodedQuery,
    long snapshot,
    Instant time) {
  public SavedSearch(
      String id,
      Owner owner,
      Principal user,
      String name,
      QueryRequest query,
      long snapshot,
      Instant time) {
    this(
        id,
        owner,
        user.role(),
        AlertRecords.hashPolicy(user.policy()),
        name,
        Codecs.encode(output -> QueryRequestCodec.write(output, query)),
        snapshot,
        time);
  }

  public QueryRequest decodeQuery() {
    return QueryRequestCodec.read(new ByteReader(encodedQuery));
  }

  SavedSearch withRole(Role otherRole) {
    return new SavedSearch(id, owner, otherRole, policyHash, name, encodedQuery, snapshot, time);
  }

  /** Returns what an evaluator keeps of a search for which it has no memory. */
  SavedSearch withoutQuery() {
    return new SavedSearch(id, owner, role, policyHash, "", new byte[0], snapshot, time);
  }

  boolean hasQuery() {
    return encodedQuery.length > 0;
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeString(id);
    owner.write(output);
    output.writeString(role.name());
    output.writeSignedVarLong(policyHash);
    output.writeString(name);
    output.writeBytes(encodedQuery);
    output.writeVarLong(snapshot);
    output.writeVarLong(time.toEpochMilli());
    return output.toByteArray();
  }

  static SavedSearch decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    return new SavedSearch(
        input.readString(),
        Owner.read(input),
        Role.valueOf(input.readString()),
        input.readSignedVarLong(),
        input.readString(),
        readEncodedQuery(input),
        input.readVarLong(),
        Instant.ofEpochMilli(input.readVarLong()));
  }

  private static byte[] readEncodedQuery(ByteReader input) {
    int start = input.getPosition();
    var _ = QueryRequestCodec.read(input);
    return Arrays.copyOfRange(input.getArray(), start, input.getPosition());
  }
}
