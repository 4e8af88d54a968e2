package io.docfed.store.postgresql.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.LiveSources;
import io.docfed.source.capture.RowMapper;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.store.postgresql.MappedDatabase;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A hash of all that can change mapped values without an event in the stream: the source's view and
 * mapping, and the catalog rows of the tables, mapped columns, enum labels, partitions and
 * publication. A catalog row's xmin changes with every DDL statement that updates it. Reading it
 * locks none of the owner's tables.
 */
final class CatalogFingerprint {
  /**
   * A root's relfilenode is omitted, because VACUUM FULL changes it, and its TRUNCATE has an event.
   * A key that is dropped and added again has a new OID, and may have had duplicates meanwhile.
   * REINDEX CONCURRENTLY keeps the OID of a constraint.
   */
  private static final String TABLE_EXPRESSION =
      """
      (WITH RECURSIVE root AS (SELECT to_regclass({})::oid AS id),
        tree(id, link) AS (SELECT id, NULL::text FROM root
          UNION ALL SELECT inhrelid, i.xmin::text FROM pg_inherits i JOIN tree ON inhparent = id),
        mapped AS (SELECT attnum, atttypid, a.xmin::text AS version FROM pg_attribute a JOIN root ON attrelid = id
          WHERE attname = ANY({})),
        types(id) AS (SELECT atttypid FROM mapped
          UNION SELECT unnest(ARRAY[typbasetype, typelem]) FROM pg_type JOIN types ON oid = id)
      SELECT concat_ws(' ',
        (SELECT string_agg(concat_ws('/', '#' || id, link, relreplident, relpersistence, relispartition,
            CASE WHEN link IS NOT NULL THEN relfilenode END), ',' ORDER BY id) FROM tree JOIN pg_class ON oid = id),
        (SELECT string_agg(concat(attnum, '/', version), ',' ORDER BY attnum) FROM mapped),
        (SELECT string_agg(concat(e.oid, '/', e.xmin), ',' ORDER BY e.oid) FROM pg_enum e JOIN types ON enumtypid = id),
        (SELECT string_agg(DISTINCT concat(indkey, '/', coalesce((SELECT min(oid) FROM pg_constraint
            WHERE conrelid = indrelid AND conindid = indexrelid AND contype IN ('p', 'u')), indexrelid)), ',')
          FROM pg_index JOIN root ON indrelid = id
          WHERE indisunique AND indisvalid AND indimmediate AND indpred IS NULL AND indkey::int2[] && ARRAY(SELECT attnum FROM mapped)
            OR indisprimary OR indisreplident)))""";

  private static final String PUBLICATION_EXPRESSION =
      """
      (SELECT concat(p.xmin, ' ', (SELECT string_agg(concat(prrelid, '/', r.xmin), ',' ORDER BY prrelid)
          FROM pg_publication_rel r WHERE prpubid = p.oid)) FROM pg_publication p WHERE pubname = {})""";

  private static final Pattern TABLE_ID = Pattern.compile("#([0-9]+)");

  /** The fingerprint, and the OIDs of the mapped tables and their partitions that it covers. */
  record Reading(String hash, Set<Long> tableIds) {}

  private final Sql query;
  private final String definition;

  CatalogFingerprint(MappedDatabase database, Publication publication) {
    List<Sql> parts = new ArrayList<>();
    parts.add(Sql.of(PUBLICATION_EXPRESSION, Sql.quoteLiteral(publication.name())));
    for (FragmentMapping mapping : database.getMappings()) {
      parts.add(
          Sql.of(
              TABLE_EXPRESSION,
              Sql.quoteLiteral(CatalogTable.quoteTableName(mapping.name())),
              Streams.concat(
                      RowMapper.listColumns(mapping).stream().map(FieldMapping::getName),
                      mapping.join().keySet().stream(),
                      database.getMappings().stream()
                          .filter(_ -> mapping.getFragment().isHeader())
                          .flatMap(items -> items.join().values().stream()))
                  .map(Sql::quoteLiteral)
                  .collect(Collectors.joining(", ", "ARRAY[", "]::name[]"))));
    }
    query = Sql.of("SELECT concat_ws(';', {})", Sql.join(", ", parts));
    definition = LiveSources.describeMappings(database.getMappings());
  }

  Reading read(Connection connection) throws SQLException {
    String catalog = query.queryStrings(connection).getFirst();
    return new Reading(
        Hashing.murmur3_128().hashString(definition + catalog, UTF_8).toString(),
        TABLE_ID
            .matcher(catalog)
            .results()
            .map(match -> Long.valueOf(match.group(1)))
            .collect(Collectors.toSet()));
  }

  @CanIgnoreReturnValue
  Reading verify(Connection connection, String expected) throws SQLException {
    Reading reading = read(connection);
    if (!reading.hash().equals(expected)) {
      throw new ContinuityException(
          "the source's mapping, or a mapped table's columns, keys, partitions or publication have changed");
    }
    return reading;
  }
}
