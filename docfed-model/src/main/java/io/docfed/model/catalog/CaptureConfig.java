package io.docfed.model.catalog;

import java.time.Duration;
import java.util.Optional;

/**
 * The settings of a live source.
 *
 * @param database the type and the options of the owner's database
 * @param maxStaleness how far the mirror may lag behind the database before queries fail
 * @param allowsAmendments whether the owner lets amendments write to the database
 * @param historyRetention how long the commit log keeps the captured changes, at least
 */
public record CaptureConfig(
    StoreConfig database,
    Duration maxStaleness,
    boolean allowsAmendments,
    Duration historyRetention) {
  /** Returns why no amendment can write to this type of database, if none can. */
  public Optional<String> findAmendmentRefusal() {
    return database.type().equals("mongodb")
        ? Optional.of("MongoDB offers its clients no prepared transactions")
        : Optional.empty();
  }
}
