package io.docfed.store.mongodb;

import com.mongodb.ReadConcern;
import com.mongodb.TransactionOptions;
import com.mongodb.client.ClientSession;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Sorts;
import com.mongodb.client.model.Updates;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * The document that counts a managed store's transactions. Each read and write compares that count,
 * and so notices a restored database or another node.
 */
final class StateDocument {
  private static final int JOURNAL_PAGE_SIZE = 256;

  private final Database database;
  private final SideCollections side;
  private volatile long writeCount;

  StateDocument(Database database, SideCollections side, BsonDocument state) {
    this.database = database;
    this.side = side;
    writeCount = SideCollections.readNumber(state, SideCollections.WRITE_COUNT);
  }

  long getWriteCount() {
    return writeCount;
  }

  BsonDocument readState() {
    BsonDocument state = database.getCollection(side.getStateName()).find().first();
    checkState(state, writeCount);
    return Objects.requireNonNull(state);
  }

  /**
   * Runs the action in one transaction with the update of the state, which must be the one that
   * this store last wrote.
   */
  void commit(Bson stateUpdate, Consumer<ClientSession> action) {
    long nextWriteCount = writeCount + 1;
    try (ClientSession session = database.getClient().startSession()) {
      session.withTransaction(
          () -> {
            Bson isExpected = Filters.eq(SideCollections.WRITE_COUNT, writeCount);
            if (database
                    .getCollection(side.getStateName())
                    .updateOne(
                        session,
                        isExpected,
                        Updates.combine(
                            stateUpdate, Updates.set(SideCollections.WRITE_COUNT, nextWriteCount)))
                    .getMatchedCount()
                == 0) {
              throw database.createUnreachableException(
                  "its database was restored, or another node writes to it");
            }
            action.accept(session);
            return true;
          },
          TransactionOptions.builder().readConcern(ReadConcern.SNAPSHOT).build());
    }
    writeCount = nextWriteCount;
  }

  void checkState(@Nullable BsonDocument state, long expectedWriteCount) {
    if (state == null
        || SideCollections.readNumber(state, SideCollections.WRITE_COUNT) < expectedWriteCount) {
      throw database.createUnreachableException(
          "its database was restored from an older copy: it has %d writes, expected at least %d"
              .formatted(
                  state == null
                      ? 0
                      : SideCollections.readNumber(state, SideCollections.WRITE_COUNT),
                  expectedWriteCount));
    }
  }

  /** Throws after the scan if the database is an older copy. */
  void scanJournal(String keyPrefix, BiConsumer<String, byte[]> consumer) {
    long expectedWriteCount = writeCount;
    Bson hasPrefix = FilterTranslator.matchPrefix(SideCollections.ID, keyPrefix);
    for (List<BsonDocument> page = readJournalPage(hasPrefix); !page.isEmpty(); ) {
      page.forEach(
          record ->
              consumer.accept(
                  record.getString(SideCollections.ID).getValue(),
                  record.getBinary(SideCollections.VALUE).getData()));
      page =
          page.size() < JOURNAL_PAGE_SIZE
              ? List.of()
              : readJournalPage(
                  Filters.and(
                      hasPrefix,
                      Filters.gt(SideCollections.ID, page.getLast().get(SideCollections.ID))));
    }
    checkState(
        database.call(() -> database.getCollection(side.getStateName()).find().first()),
        expectedWriteCount);
  }

  private List<BsonDocument> readJournalPage(Bson filter) {
    return database.call(
        () ->
            database
                .getCollection(side.getJournalName())
                .find(filter)
                .sort(Sorts.ascending(SideCollections.ID))
                .limit(JOURNAL_PAGE_SIZE)
                .into(new ArrayList<>()));
  }
}
