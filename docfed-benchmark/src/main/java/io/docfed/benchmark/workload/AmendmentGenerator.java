package io.docfed.benchmark.workload;

import io.docfed.benchmark.customs.AliasTable;
import io.docfed.benchmark.customs.ZipfDistribution;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws amendments on dossiers that are Zipf(1.0) from the newest generated one. Thread-safe. */
public final class AmendmentGenerator {
  private static final List<Amendment.Kind> KINDS =
      Stream.of(Amendment.Kind.values()).filter(kind -> kind.percent > 0).toList();
  private static final AliasTable KIND_TABLE =
      new AliasTable(KINDS.stream().mapToDouble(kind -> kind.percent).toArray());

  private final String idPrefix = "bench-" + UUID.randomUUID() + "-";
  private final AtomicLong sequenceNumber = new AtomicLong();
  private final long dossierCount;
  private final ZipfDistribution ages;
  private final AtomicLong lastCreatedId;

  /** New dossiers get the ids above {@code lastUsedId}. */
  public AmendmentGenerator(long dossierCount, long lastUsedId) {
    this.dossierCount = dossierCount;
    ages = new ZipfDistribution(dossierCount, 1.0);
    lastCreatedId = new AtomicLong(lastUsedId);
  }

  public Amendment drawAmendment(RandomGenerator random) {
    Amendment.Kind kind = KINDS.get(KIND_TABLE.sampleIndex(random.nextLong()));
    long id =
        kind == Amendment.Kind.CREATE
            ? lastCreatedId.incrementAndGet()
            : dossierCount - ages.sampleIndex(random.nextLong());
    return new Amendment(idPrefix + sequenceNumber.incrementAndGet(), kind, id, random.nextLong());
  }

  public Amendment createImport(long importedCount) {
    return new Amendment(
        idPrefix + sequenceNumber.incrementAndGet(),
        Amendment.Kind.IMPORT,
        lastCreatedId.getAndAdd(importedCount) + 1,
        importedCount);
  }
}
