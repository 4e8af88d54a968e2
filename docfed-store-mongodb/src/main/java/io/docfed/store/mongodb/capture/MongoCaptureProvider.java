package io.docfed.store.mongodb.capture;

import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.source.capture.LiveSources;
import io.docfed.source.capture.OwnerDatabase;
import io.docfed.store.mongodb.MappedFragment;

/** Follows the live sources of type {@code mongodb}. */
public final class MongoCaptureProvider implements CaptureProvider {
  @Override
  public String getType() {
    return "mongodb";
  }

  @Override
  public OwnerDatabase createDatabase(Schema schema, Source source) {
    Source databaseSource = LiveSources.toDatabaseSource(source);
    return new MongoOwnerDatabase(
        databaseSource,
        CapturedCollection.groupFragments(MappedFragment.readAll(schema, databaseSource)));
  }
}
