package io.docfed.mediator.alert;

import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.mediator.query.QueryRequestCodec;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.time.Instant;

/**
 * A search whose owner is alerted when a document starts or stops matching it. It never changes.
 *
 * @param role the owner's, when the search was saved
 * @param policyHash that of the owner's policy at that time
 * @param snapshot no commit up to this one causes an alert
 */
public record SavedSearch(
    String id,
    Owner owner,
    Role role,
    long policyHash,
    String name,
    QueryRequest query,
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
        query,
        snapshot,
        time);
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeString(id);
    owner.write(output);
    output.writeString(role.name());
    output.writeSignedVarLong(policyHash);
    output.writeString(name);
    QueryRequestCodec.write(output, query);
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
        QueryRequestCodec.read(input),
        input.readVarLong(),
        Instant.ofEpochMilli(input.readVarLong()));
  }
}
