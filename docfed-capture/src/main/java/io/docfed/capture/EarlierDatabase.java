package io.docfed.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.source.capture.OwnerDatabase;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The database that one node's source had under its previous definition, whose stream would retain
 * the owner's change log. It may be the present one under another address. Thread-safe.
 */
public final class EarlierDatabase {
  private static final Logger LOG = LoggerFactory.getLogger(EarlierDatabase.class);

  private @Nullable StoreConfig currentConfig;
  private @Nullable Supplier<OwnerDatabase> current;
  private @Nullable Supplier<OwnerDatabase> earlier;

  /**
   * Returns the database of a new definition. Its options are read on first use, so that the
   * source's status reports a problem with them.
   */
  synchronized Supplier<OwnerDatabase> advanceTo(Federation federation, Source source) {
    StoreConfig config = requireNonNull(source.capture()).database();
    if (currentConfig != null && !currentConfig.equals(config)) {
      earlier = currentConfig.type().equals(config.type()) ? current : null;
    }
    currentConfig = config;
    current = Suppliers.memoize(() -> CaptureProvider.forSource(federation, source));
    return current;
  }

  /** The checkpoint is one that the present database has continued from. Tries only once. */
  void dropStream(Checkpoint checkpoint) {
    Supplier<OwnerDatabase> database = takeEarlier();
    if (database != null) {
      Thread.startVirtualThread(
          () -> {
            try {
              database.get().dropIdleStreams(checkpoint.clusterId(), checkpoint.position());
            } catch (DocfedException e) {
              LOG.warn(
                  "Cannot drop the stream of an earlier database; run `docfed source release` with the earlier file: {}",
                  e.getMessage());
            }
          });
    }
  }

  private synchronized @Nullable Supplier<OwnerDatabase> takeEarlier() {
    Supplier<OwnerDatabase> database = earlier;
    earlier = null;
    return database;
  }
}
