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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A hash of all that can change mapped values without an event in the stream: the source's view and
 * mapping, and the catalog rows of the tables, mapped columns, enum labels, attributes of composite
 * types, partitions and publication. A catalog row's xmin changes with every DDL statement that
 * updates it. Reading it locks none of the owner's tables.
 */
final class CatalogFingerprint {
  /**
   * A root's relfilenode is omitted, because VACUUM FULL changes it, and its TRUNCATE has an event.
   * A key that is dropped and added again has a new OID, and may have had duplicates meanwhile.
   * REINDEX CONCURRENTLY keeps the OID of a constraint. Release 0.3.0 skipped rows in the scan of a
   * citext key off the search path, so the term for that makes such a mirror resynchronize once.
   */
  private static final String TABLE_EXPRESSION =
      """
      (WITH RECURSIVE root AS (SELECT to_regclass({})::oid AS id),
        tree(id, link) AS (SELECT id, NULL::text FROM root
          UNION ALL SELECT inhrelid, i.xmin::text FROM pg_inherits i JOIN tree ON inhparent = id),
        mapped AS (SELECT attnum, atttypid, a.xmin::text AS version FROM pg_attribute a JOIN root ON attrelid = id
          WHERE attname = ANY({})),
        types(id) AS (SELECT atttypid FROM mapped
          UNION SELECT part FROM pg_type t JOIN types ON t.oid = id, LATERAL (SELECT unnest(ARRAY[typbasetype, typelem])
            UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
            UNION ALL SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid)) parts(part))
      SELECT concat_ws(' ',
        (SELECT string_agg(concat_ws('/', '#' || id, link, relreplident, relpersistence, relispartition,
            CASE WHEN link IS NOT NULL THEN relfilenode END), ',' ORDER BY id) FROM tree JOIN pg_class ON oid = id),
        (SELECT string_agg(concat(attnum, '/', version), ',' ORDER BY attnum) FROM mapped),
        (SELECT string_agg(concat(e.oid, '/', e.xmin), ',' ORDER BY e.oid) FROM pg_enum e JOIN types ON enumtypid = id),
        (SELECT string_agg(concat_ws('/', attrelid, attnum, a.xmin), ',' ORDER BY attrelid, attnum)
          FROM types JOIN pg_type t ON t.oid = id JOIN pg_attribute a ON attrelid = typrelid AND attnum > 0),
        (SELECT '!' || min(typname::text) FROM types JOIN pg_type t ON t.oid = id
          WHERE typnamespace = 'pg_catalog'::regnamespace AND (typname ~ '^reg' OR typname = 'aclitem')),
        (SELECT 'citext' FROM types JOIN pg_type t ON t.oid = id WHERE typname = 'citext' AND NOT pg_type_is_visible(id)
          AND EXISTS (SELECT FROM root, mapped, pg_index WHERE indrelid = root.id AND indisunique
            AND attnum = ANY (indkey) AND atttypid IN (SELECT oid FROM pg_type WHERE t.oid IN (oid, typbasetype))) LIMIT 1),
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

  /** The text of these types is the name of another object. */
  private static final Pattern UNCOVERED_TYPE = Pattern.compile("!([a-z]+)");

  /** The fingerprint, and the OIDs of the mapped tables and their partitions that it covers. */
  record Reading(String hash, Set<Long> tableIds) {}

  private final MappedDatabase database;
  private final Sql query;
  private final String definition;

  CatalogFingerprint(MappedDatabase database, Publication publication) {
    this.database = database;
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
    Matcher uncoveredType = UNCOVERED_TYPE.matcher(catalog);
    if (uncoveredType.find()) {
      throw database.createError(
          "a mapped column has the type %s, whose text changes without an event when an object is renamed; remove its field"
              .formatted(uncoveredType.group(1)));
    }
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
