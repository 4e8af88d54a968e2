package io.docfed.store.mongodb.capture;

import io.docfed.model.change.RowKey;
import io.docfed.model.id.IdList;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.TableReader;
import io.docfed.source.capture.TableScan;
import io.docfed.store.mongodb.Database;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.bson.BsonTimestamp;

/** Reads the rows of a source's collections, no older than a cluster time. */
final class MongoTableReader implements TableReader {
  private final Database database;
  private final List<CapturedCollection> collections;
  private final Supplier<BsonTimestamp> minTime;
  private final Runnable closeAction;
  private final TableScan<Database> scan;

  /** The closeAction closes the database. */
  MongoTableReader(
      Database database,
      List<CapturedCollection> collections,
      Supplier<BsonTimestamp> minTime,
      Runnable closeAction) {
    this.database = database;
    this.collections = collections;
    this.minTime = minTime;
    this.closeAction = closeAction;
    scan = CollectionReader.createScan(database, collections, minTime);
  }

  @Override
  public boolean scanNextRange(BiConsumer<RowKey, CapturedRow> consumer) {
    return scanNextRanges(List.of(consumer));
  }

  boolean scanNextRanges(List<BiConsumer<RowKey, CapturedRow>> consumers) {
    return scan.scanNextRanges(consumers);
  }

  @Override
  public void readRows(int fragmentIndex, IdList ids, BiConsumer<RowKey, CapturedRow> consumer) {
    for (CapturedCollection collection : collections) {
      for (FragmentDecoder decoder : collection.decoders()) {
        if (decoder.getFragment().getFragment().index() == fragmentIndex) {
          new CollectionReader(database, collection, minTime).readRows(decoder, ids, consumer);
        }
      }
    }
  }

  @Override
  public void close() {
    closeAction.run();
  }
}
