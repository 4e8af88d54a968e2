package io.docfed.commitlog.migration;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import java.util.Map;
import java.util.Set;

/** Formats 1 and 2 logged fences and baselines as imports whose ids have reserved prefixes. */
public final class UntypedImports {
  private UntypedImports() {}

  /** Reads the command after its tag. A replay must write the record that other members have. */
  public static Command readCommand(ByteReader input, boolean hasIdBounds) {
    String id = input.readString();
    long checkedSnapshot = input.readVarLong();
    CommitRecord.Import content =
        new CommitRecord.Import(
            id,
            Codecs.readMap(input, ByteReader::readByteArray),
            hasIdBounds ? IdRange.read(input) : IdRange.ALL);
    return new Command.CommitBulkChange(checkedSnapshot, new CommitRecord.UntypedImport(content));
  }

  /** Returns the body that format 3 writes for the same commit. */
  public static CommitRecord.BulkChange convertToTyped(CommitRecord.UntypedImport untyped) {
    CommitRecord.Import content = untyped.content();
    String id = content.id();
    if (id.startsWith("fence-")) {
      return new CommitRecord.Fence(id, Set.of(), content.idBounds());
    }
    if (id.startsWith("adopt-") || id.startsWith("attach-")) {
      Map.Entry<String, byte[]> manifest =
          Iterables.getOnlyElement(content.manifestsByShard().entrySet());
      return new CommitRecord.Baseline(
          id, manifest.getKey(), manifest.getValue(), content.idBounds());
    }
    return content;
  }
}
