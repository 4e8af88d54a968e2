package io.docfed.source.wire;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The recipe of an import that each node computes for itself. Encoded, it is the import's manifest
 * in the commit log, from which a node with an empty disk computes the documents again. Any other
 * import has an empty manifest.
 *
 * @param checksum the {@link ImportDigest#checksum} of the shard's documents. Null until they have
 *     been generated, and in the manifests of releases that recorded none
 */
public record GeneratedImport(
    String generatorName, Map<String, String> parameters, @Nullable Long checksum) {
  /** The checksum is encoded as the parameter with this name. */
  private static final String CHECKSUM_NAME = "";

  /** Returns whether documents with this digest are the import's, as far as it has recorded. */
  public boolean matches(ImportDigest digest) {
    return checksum == null || checksum == digest.checksum();
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeString(generatorName);
    parameters.forEach(
        (name, value) -> {
          output.writeString(name);
          output.writeString(value);
        });
    if (checksum != null) {
      output.writeString(CHECKSUM_NAME);
      output.writeString(checksum.toString());
    }
    return output.toByteArray();
  }

  public static GeneratedImport decode(byte[] manifest) {
    ByteReader input = new ByteReader(manifest);
    String generatorName = input.readString();
    Map<String, String> parameters = new LinkedHashMap<>();
    while (input.getRemaining() > 0) {
      parameters.put(input.readString(), input.readString());
    }
    String checksum = parameters.remove(CHECKSUM_NAME);
    return new GeneratedImport(
        generatorName, parameters, checksum == null ? null : Long.valueOf(checksum));
  }
}
