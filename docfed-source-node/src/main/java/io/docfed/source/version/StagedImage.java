package io.docfed.source.version;

import static java.util.Objects.requireNonNull;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.Values;
import org.jspecify.annotations.Nullable;

/** A journal record with some before-images of a commit, which was written ahead of that commit. */
public final class StagedImage {
  private final String key;
  private final @Nullable KeySpan keySpan;

  StagedImage(String key, @Nullable KeySpan keySpan) {
    this.key = key;
    this.keySpan = keySpan;
  }

  String getKey() {
    return key;
  }

  @Nullable KeySpan getKeySpan() {
    return keySpan;
  }

  void write(ByteWriter output) {
    output.writeString(key);
    output.writeBoolean(keySpan != null);
    if (keySpan != null) {
      output.writeVarLong(keySpan.fragmentIndex());
      Values.write(output, keySpan.minKey());
      Values.write(output, keySpan.maxKey());
    }
  }

  static StagedImage read(ByteReader input) {
    return new StagedImage(
        input.readString(),
        input.readBoolean()
            ? new KeySpan(
                input.readVarInt(),
                requireNonNull(Values.read(input)),
                requireNonNull(Values.read(input)))
            : null);
  }
}
