package io.docfed.store.http;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Schema;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Opens stores of the type {@code http}. Opening one sends no request. */
public final class HttpStoreProvider implements StoreProvider {
  @Override
  public String type() {
    return "http";
  }

  @Override
  public Store open(Schema schema, Shard shard, Path directory, boolean durable) {
    return new HttpStore(schema, shard);
  }

  /**
   * Asks each endpoint for one id, which need not exist, or for everything if the source can be
   * scanned.
   */
  @Override
  public List<String> checkSource(Schema schema, Shard shard, boolean scansValues) {
    Source source = shard.source();
    boolean scans = scansValues && source.capabilities().scan();
    IdList ids =
        scans
            ? null
            : IdList.of(schema.identityType().isText() ? DocumentId.of("1") : DocumentId.of(1));
    List<String> warnings = new ArrayList<>();
    try (HttpStore store = new HttpStore(schema, shard)) {
      for (FragmentView view : source.views()) {
        store.checkValues(view, ids);
      }
      warnings.addAll(store.listWarnings());
      if (!scans) {
        warnings.addAll(store.listTimeZoneWarnings());
      }
    }
    if (scansValues && !scans) {
      warnings.add("its values were not scanned, because its service requires a binding");
    }
    return warnings;
  }
}
