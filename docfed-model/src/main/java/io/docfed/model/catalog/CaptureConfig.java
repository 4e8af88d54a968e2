package io.docfed.model.catalog;

import java.time.Duration;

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
    Duration historyRetention) {}
