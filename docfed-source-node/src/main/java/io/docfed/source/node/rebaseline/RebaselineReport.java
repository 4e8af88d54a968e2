package io.docfed.source.node.rebaseline;

import io.docfed.model.id.DocumentId;
import java.util.List;

/**
 * How a shard's database differs from its commits.
 *
 * @param lastCommit the shard's last commit that was compared
 * @param lostCommit the commit that the database has applied last if the log lacks it, or else 0.
 *     The database is then newer than the backup from which the log was restored
 * @param missingCommits the acknowledged commits of which the database lacks an effect, in order
 * @param fingerprints those of the differences, up to a limit
 * @param uncomparedImports the numbers of the imports whose documents the log does not hold
 * @param missingRowLines describe the further rows that it lacks, which no request can restore
 */
public record RebaselineReport(
    long lastCommit,
    long lostCommit,
    List<MissingCommit> missingCommits,
    List<Long> fingerprints,
    List<Long> uncomparedImports,
    List<String> missingRowLines) {
  /**
   * What the database lacks of one commit.
   *
   * @param id the first document that differs
   * @param description how it differs. It has keys, but no other values
   * @param documentCount how many of the commit's documents differ
   * @param isRepairable false if no request can restore one of them
   */
  public record MissingCommit(
      long number,
      String origin,
      DocumentId id,
      String description,
      long documentCount,
      boolean isRepairable) {
    MissingCommit merge(MissingCommit other) {
      MissingCommit first = id.compareTo(other.id) <= 0 ? this : other;
      return new MissingCommit(
          number,
          origin,
          first.id,
          first.description,
          documentCount + other.documentCount,
          isRepairable && other.isRepairable);
    }
  }
}
