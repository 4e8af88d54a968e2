package io.docfed.source.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.OwnerWriter;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * What a database keeps of an amendment that has changed it, for a recovery without the commit log.
 * A live source has it in its ledger. See journal/recovery-from-databases.md.
 *
 * @param number the amendment's commit, or in a ledger a snapshot shortly before that
 * @param sourceNames all sources that the amendment has changed
 */
public record AmendmentRecord(
    long number, DocumentId documentId, AmendmentInfo info, Set<String> sourceNames) {
  private static final HexFormat HEX = HexFormat.of();

  /** Omits the user's reason, which the database's owner must not read. */
  public AmendmentRecord {
    info = new AmendmentInfo(info.amendmentId(), info.bodyHash(), info.kind(), info.user(), null);
  }

  /** Returns the name of each shard's source, or that of the shard if it has none any more. */
  public static Set<String> listSourceNames(Federation federation, Iterable<String> shardNames) {
    Set<String> names = new TreeSet<>();
    for (String shardName : shardNames) {
      Source source = federation.findSourceOfShard(shardName);
      names.add(source == null ? shardName : source.name());
    }
    return names;
  }

  /**
   * Returns how the ids of an amendment's attempts begin. A prepared transaction shows nothing but
   * its name, which has that id.
   */
  public static String formatAttemptPrefix(String amendmentId) {
    return HEX.toHexDigits(Hashing.sha256().hashString(amendmentId, UTF_8).asLong());
  }

  /** Passes on the ledger's records whose number is at least firstNumber. */
  public static void scanLedger(
      OwnerWriter writer, long firstNumber, Predicate<AmendmentRecord> continuesAfter) {
    scanLedgerEntries(writer, firstNumber, (_, amendment) -> continuesAfter.test(amendment));
  }

  /** Like {@link #scanLedger}, with each record's entry. */
  public static void scanLedgerEntries(
      OwnerWriter writer,
      long firstNumber,
      BiPredicate<LedgerEntry, AmendmentRecord> continuesAfter) {
    for (String afterName = formatNamePrefix(firstNumber); ; ) {
      List<LedgerEntry> page = writer.readLedger(LedgerEntry.Range.ofRecordsAfter(afterName));
      for (LedgerEntry entry : page) {
        if (!continuesAfter.test(
            entry, read(new ByteReader(Base64.getDecoder().decode(entry.detail()))))) {
          return;
        }
      }
      if (page.isEmpty()) {
        return;
      }
      afterName = page.getLast().name();
    }
  }

  private static String formatNamePrefix(long number) {
    return LedgerEntry.RECORD_PREFIX + HEX.toHexDigits(number);
  }

  /** The name is new, because an amendment that is written again may still have a record. */
  public LedgerEntry createLedgerEntry() {
    return new LedgerEntry(
        formatNamePrefix(number) + HEX.toHexDigits(ThreadLocalRandom.current().nextLong()),
        Base64.getEncoder().encodeToString(Codecs.encode(this::write)));
  }

  public void write(ByteWriter output) {
    output.writeVarLong(number);
    documentId.write(output);
    info.write(output);
    Codecs.writeList(output, sourceNames, (name, _) -> output.writeString(name));
  }

  public static AmendmentRecord read(ByteReader input) {
    return new AmendmentRecord(
        input.readVarLong(),
        DocumentId.read(input),
        AmendmentInfo.read(input),
        new TreeSet<>(Codecs.readList(input, ByteReader::readString)));
  }
}
