package io.docfed.cli.backup;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.storage.ObjectStorage;
import io.docfed.storage.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a map that the commit log replicates without commits. Each file holds the whole
 * map under gzip, and is named after a commit and a time that the map does not follow.
 */
record MapVersions(ObjectStorage storage) {
  private static final Pattern FILE_NAME = Pattern.compile("([0-9]{19})-([0-9]{19})\\.gz");

  /** Call this once the increments hold commit lastNumber. */
  void writeVersion(long lastNumber, Instant time, Map<String, byte[]> entries) throws IOException {
    storage.writeObject(
        "%019d-%019d.gz".formatted(lastNumber, time.toEpochMilli()),
        target -> {
          try (OutputStream output = new GZIPOutputStream(target)) {
            output.write(
                Codecs.encode(
                    writer -> Codecs.writeMap(writer, entries, ByteWriter::writeByteArray)));
          }
        });
  }

  /** Returns the last version up to the commit and, unless it is null, the time; or else null. */
  @Nullable Map<String, byte[]> findVersion(long maxNumber, @Nullable Instant maxTime)
      throws IOException {
    for (String name : storage.listNames("").reversed()) {
      Matcher parts = FILE_NAME.matcher(name);
      if (parts.matches()
          && Long.parseLong(parts.group(1)) <= maxNumber
          && (maxTime == null || Long.parseLong(parts.group(2)) <= maxTime.toEpochMilli())) {
        byte[] content = new StoredObject(storage, name).readBytes();
        try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(content))) {
          return Codecs.readMap(new ByteReader(input.readAllBytes()), ByteReader::readByteArray);
        } catch (IOException e) {
          throw new IOException(storage.formatLocation(name) + " is damaged: " + e.getMessage(), e);
        }
      }
    }
    return null;
  }
}
