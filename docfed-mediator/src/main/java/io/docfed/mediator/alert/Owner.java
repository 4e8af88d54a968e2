package io.docfed.mediator.alert;

import com.google.common.hash.Hashing;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Role;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import org.jspecify.annotations.Nullable;

/**
 * The user to whom searches and alerts belong.
 *
 * @param incarnation distinguishes the users who have had this name, or is "" for the first
 */
public record Owner(String name, String incarnation) {
  /** Finds what the accounts say of owners. */
  public interface Directory {
    /** Returns whether the user has been deleted, which is permanent. */
    boolean isDeleted(Owner owner);

    /** Returns null while the user has no access. The role applies to a user without an account. */
    @Nullable AccessPolicy findPolicy(Owner owner, Role role);
  }

  /** Returns a part of a record's key, which has a fixed length. */
  String getKey() {
    return Hashing.sha256().hashBytes(Codecs.encode(this::write)).toString().substring(0, 32);
  }

  void write(ByteWriter output) {
    output.writeString(name);
    output.writeString(incarnation);
  }

  static Owner read(ByteReader input) {
    return new Owner(input.readString(), input.readString());
  }
}
