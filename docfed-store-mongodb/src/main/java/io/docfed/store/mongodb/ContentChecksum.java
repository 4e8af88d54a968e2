package io.docfed.store.mongodb;

import com.google.common.hash.Hashing;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.Values;
import io.docfed.source.scan.ScannedRow;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.bson.BsonDocument;

/** A checksum of the mapped values, in any order of the documents. Part of the stored format. */
final class ContentChecksum {
  private ContentChecksum() {}

  static String compute(
      Database database, List<MappedFragment> fragments, List<FragmentView> views) {
    LongAdder sum = new LongAdder();
    for (MappedFragment fragment : fragments) {
      for (FragmentView view : views) {
        if (view.fragment().index() == fragment.getFragment().index()) {
          List<BsonField> fields = fragment.selectFields(view.fields());
          database.run(
              () ->
                  database
                      .getCollectionWithoutTimeout(fragment.collectionName())
                      .find()
                      .forEach(document -> sum.add(hashRow(fragment, fields, document))));
        }
      }
    }
    return Long.toHexString(sum.sum());
  }

  private static long hashRow(
      MappedFragment fragment, List<BsonField> fields, BsonDocument document) {
    ScannedRow row = fragment.readRows(document, fields).getFirst();
    ByteWriter output = new ByteWriter(64);
    output.writeVarLong(fragment.getFragment().index());
    Values.write(output, row.id().getStoredValue());
    fields.forEach(field -> Values.write(output, row.row().get(field.getField())));
    return Hashing.farmHashFingerprint64().hashBytes(output.toByteArray()).asLong();
  }
}
