package io.docfed.store.mongodb;

import com.mongodb.ErrorCategory;
import com.mongodb.MongoBulkWriteException;
import com.mongodb.bulk.BulkWriteError;
import com.mongodb.client.ClientSession;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.MergeOptions;
import com.mongodb.client.model.Projections;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.BulkLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.conversions.Bson;

/**
 * Stages imports in collections of their own, and copies them inside the server. A transaction
 * could not hold a large import, so the copy is instead repeatable, and hidden from reads until the
 * attaching write commits.
 */
final class ImportStaging {
  private static final String IMPORT_ID = "import_id";
  private static final String LOAD = "load";
  private static final String ROW = "row";
  private static final int BATCH_SIZE = 2000;
  private static final int MAX_PENDING_BYTES = 8 << 20;

  private final Database database;
  private final List<MappedFragment> fragments;
  private final SideCollections side;

  ImportStaging(Database database, List<MappedFragment> fragments, SideCollections side) {
    this.database = database;
    this.fragments = fragments;
    this.side = side;
  }

  BulkLoad beginLoad(String importId, MappedFragment.Converter converter) {
    return new Load(importId, converter);
  }

  /** Copies the finished loads: first the versions, which hide each document, and then the rows. */
  void copyToTarget(String importId, long position) {
    Bson isFinished = Aggregates.match(matchFinishedLoads(importId));
    Bson version =
        new org.bson.Document("$ifNull", List.of("$" + SideCollections.VERSION, position));
    Bson toVersions =
        Aggregates.project(
            Projections.fields(
                Projections.computed(SideCollections.VERSION, version),
                Projections.computed(
                    SideCollections.IMPORT_POSITION,
                    new BsonDocument("$literal", new BsonInt64(position)))));
    merge(
        side.getStagedIdsName(importId),
        isFinished,
        toVersions,
        side.getVersionsName(),
        List.of(SideCollections.ID),
        MergeOptions.WhenMatched.REPLACE);
    for (MappedFragment fragment : fragments) {
      merge(
          side.getStagedRowsName(importId, fragment.getFragment()),
          isFinished,
          Aggregates.replaceRoot("$" + ROW),
          fragment.collectionName(),
          fragment.listSortPaths(),
          MergeOptions.WhenMatched.KEEP_EXISTING);
    }
  }

  /**
   * Throws INVALID_REQUEST if the owner's validator or indexes refuse a row of the finished loads.
   */
  void checkRows(String importId) {
    for (MappedFragment fragment : fragments) {
      String stagedName = side.getStagedRowsName(importId, fragment.getFragment());
      Bson isFinished = Aggregates.match(matchFinishedLoads(importId));
      Bson toRow = Aggregates.replaceRoot("$" + ROW);
      new OwnerValidator(database, fragment).checkPipeline(stagedName, List.of(isFinished, toRow));
      String dryRunName = side.getDryRunName(importId);
      new OwnerIndexes(database, fragment)
          .checkRows(
              dryRunName,
              () ->
                  merge(
                      stagedName,
                      isFinished,
                      toRow,
                      dryRunName,
                      List.of(SideCollections.ID),
                      MergeOptions.WhenMatched.REPLACE));
    }
  }

  /** Returns the most rows that {@link #copyToTarget} adds to the fragment's collection. */
  long countRows(String importId, MappedFragment fragment) {
    return database
        .getCollectionWithoutTimeout(side.getStagedRowsName(importId, fragment.getFragment()))
        .countDocuments(matchFinishedLoads(importId));
  }

  private Bson matchFinishedLoads(String importId) {
    return Filters.in(
        LOAD,
        database
            .getCollection(side.getLoadsName())
            .distinct(SideCollections.ID, Filters.eq(IMPORT_ID, importId), BsonValue.class)
            .into(new ArrayList<>()));
  }

  /** Makes the staged documents unattachable, as part of the attaching transaction. */
  void deleteLoads(ClientSession session, String importId) {
    database
        .getCollection(side.getLoadsName())
        .deleteMany(session, Filters.eq(IMPORT_ID, importId));
  }

  void discard(String importId) {
    database.getCollection(side.getLoadsName()).deleteMany(Filters.eq(IMPORT_ID, importId));
    listStagedNames(importId).forEach(name -> database.getCollection(name).drop());
  }

  private void merge(
      String sourceName,
      Bson match,
      Bson projection,
      String targetName,
      List<String> keyPaths,
      MergeOptions.WhenMatched whenMatched) {
    database
        .getCollectionWithoutTimeout(sourceName)
        .aggregate(
            List.of(
                match,
                projection,
                Aggregates.merge(
                    targetName,
                    new MergeOptions().uniqueIdentifier(keyPaths).whenMatched(whenMatched))))
        .bypassDocumentValidation(true)
        .toCollection();
  }

  private List<String> listStagedNames(String importId) {
    return Stream.concat(
            Stream.of(side.getStagedIdsName(importId), side.getDryRunName(importId)),
            fragments.stream()
                .map(fragment -> side.getStagedRowsName(importId, fragment.getFragment())))
        .toList();
  }

  private final class Load implements BulkLoad {
    private final String importId;
    private final MappedFragment.Converter converter;
    private final BsonObjectId loadId = new BsonObjectId();
    private final Map<String, List<BsonDocument>> pendingByCollection = new HashMap<>();
    private final Map<String, OwnerValidator> validatorsByCollection = new HashMap<>();

    /** The estimated size of the rows that were added since all collections were last flushed. */
    private long pendingByteCount;

    private boolean finished;

    Load(String importId, MappedFragment.Converter converter) {
      this.converter = converter;
      this.importId = importId;
    }

    @Override
    public void add(Document document) {
      BsonDocument record =
          new BsonDocument(SideCollections.ID, SideCollections.toKey(document.id()));
      for (MappedFragment fragment : fragments) {
        String name = side.getStagedRowsName(importId, fragment.getFragment());
        for (Row row : document.getRows(fragment.getFragment())) {
          if (fragment.getFragment().isHeader()
              && row.get(Schema.VERSION_FIELD) instanceof Long version
              && version != 0) {
            record.put(SideCollections.VERSION, new BsonInt64(version));
          }
          enqueue(
              name,
              new BsonDocument(
                  ROW,
                  fragment.createDocument(
                      document.id(), row, converter, path -> refusesNull(fragment, path))));
          pendingByteCount += row.estimateBytes();
          if (pendingByteCount >= MAX_PENDING_BYTES) {
            flushPendingRecords();
          }
        }
      }
      enqueue(side.getStagedIdsName(importId), record);
    }

    @Override
    public void finish() {
      flushPendingRecords();
      database.run(
          () ->
              database
                  .getCollection(side.getLoadsName())
                  .insertOne(
                      new BsonDocument(SideCollections.ID, loadId)
                          .append(IMPORT_ID, new BsonString(importId))));
      finished = true;
    }

    /** What an unreachable server keeps is never attached, and is deleted with the import. */
    @Override
    public void close() {
      try {
        if (!finished) {
          database.run(
              () ->
                  listStagedNames(importId)
                      .forEach(
                          name ->
                              database.getCollection(name).deleteMany(Filters.eq(LOAD, loadId))));
        }
      } catch (DocfedException e) {
        if (e.getCode() != ErrorCode.SOURCE_UNREACHABLE) {
          throw e;
        }
      }
    }

    private boolean refusesNull(MappedFragment fragment, String path) {
      return validatorsByCollection
          .computeIfAbsent(
              fragment.collectionName(),
              _ -> database.call(() -> new OwnerValidator(database, fragment)))
          .refusesNull(path);
    }

    private void flushPendingRecords() {
      pendingByCollection.forEach(this::insert);
      pendingByteCount = 0;
    }

    private void enqueue(String collectionName, BsonDocument record) {
      List<BsonDocument> pending =
          pendingByCollection.computeIfAbsent(collectionName, _ -> new ArrayList<>());
      pending.add(record.append(LOAD, loadId));
      if (pending.size() == BATCH_SIZE) {
        insert(collectionName, pending);
      }
    }

    private void insert(String collectionName, List<BsonDocument> records) {
      if (records.isEmpty()) {
        return;
      }
      database.run(
          () -> {
            try {
              database
                  .getGate()
                  .call(
                      Deadline.createUnlimited(),
                      () -> database.getCollection(collectionName).insertMany(records));
            } catch (MongoBulkWriteException e) {
              for (BulkWriteError error : e.getWriteErrors()) {
                if (error.getCategory() == ErrorCategory.DUPLICATE_KEY) {
                  throw new DocfedException(
                      ErrorCode.INVALID_REQUEST,
                      "duplicate id " + SideCollections.readId(records.get(error.getIndex())));
                }
              }
              throw e;
            }
          });
      records.clear();
    }
  }
}
