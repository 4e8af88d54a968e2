package io.docfed.source.mapping;

import com.google.common.base.Utf8;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.ValueParser;

/**
 * The limit of a text id. A managed source could neither amend nor drop a document with a longer
 * one.
 */
public final class IdLength {
  private IdLength() {}

  /** Returns the most UTF-8 bytes of an external identity, which lacks the prefix. */
  public static int getMaxExternalBytes(FragmentMapping mapping) {
    return ValueParser.MAX_ID_BYTES - Utf8.encodedLength(mapping.ids().prefix());
  }

  /** Throws SOURCE_ERROR if the global id exceeds the limit. */
  public static void checkId(FragmentMapping mapping, DocumentId id) {
    if (id instanceof DocumentId.Text
        && Utf8.encodedLength(id.toString()) > ValueParser.MAX_ID_BYTES) {
      throw mapping
          .identity()
          .createValueError(
              id, "is an identity of more than " + ValueParser.MAX_ID_BYTES + " bytes");
    }
  }
}
