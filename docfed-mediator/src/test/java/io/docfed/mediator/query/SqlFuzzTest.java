package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Mutated statements give rows or a clean error. The property fuzz.count raises their number. */
class SqlFuzzTest {
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT * FROM orders o WHERE region = 'r1' AND EXISTS ( SELECT 1 FROM o . lines l WHERE price > 2.5 ) ORDER BY amount DESC LIMIT 5",
          "SELECT DISTINCT o . id , count ( * ) , avg ( DISTINCT price ) FROM orders o LEFT JOIN lines l ON l . id = o . id GROUP BY 1 HAVING min ( number ) IS NOT NULL OFFSET 1",
          "SELECT CASE code WHEN 'a' THEN 1 ELSE - amount / 3 END , CAST ( placed_on + 1 AS timestamp ) - INTERVAL '1 day' , notes FROM orders WHERE id NOT IN ( 1 , NULL )",
          "EXPLAIN ANALYZE SELECT coalesce ( ( SELECT sum ( price ) FILTER ( WHERE number BETWEEN 1 AND 2 ) FROM o . lines ) , 0 ) :: decimal ( 9 , 1 ) FROM orders o",
          "SELECT substring ( body FROM 2 FOR 3 ) || author , date_trunc ( 'week' , placed_on ) , extract ( year FROM placed_on ) FROM notes JOIN orders USING ( id ) WHERE body ILIKE '%n!_' ESCAPE '!'",
          "SELECT o . * FROM orders o , o . notes WHERE o . id IN ( SELECT id FROM lines GROUP BY id HAVING count ( * ) > 1 ) GROUP BY o . id ORDER BY code NULLS FIRST",
          "SELECT nullif ( 1 , 2 ) , round ( 1.5 , 3 ) , 'a' COLLATE \"C\" , 1 IS DISTINCT FROM 2 WHERE NOT true OR 3 % 2 <> 0 FETCH FIRST 2 ROWS ONLY",
          "WITH t ( a , b ) AS ( SELECT region , count ( * ) FROM orders GROUP BY 1 ) SELECT * FROM t WHERE b > ( SELECT min ( b ) FROM t ) UNION ALL VALUES ( 'x' , 1 ) ORDER BY 1",
          "SELECT * FROM ( SELECT * FROM orders ORDER BY amount LIMIT 5 ) o WHERE ( region , id ) IN ( SELECT region , id FROM orders ) UNION SELECT * FROM orders WHERE id = ANY ( '{1,2}' :: int [ ] )",
          "SELECT w . n , t . s , ( SELECT body FROM o . notes ORDER BY author LIMIT 1 ) FROM orders o JOIN ( VALUES ( 'r1' , 1 ) , ( 'r2' , 2.5 ) ) w ( region , n ) USING ( region ) LEFT JOIN ( SELECT id , sum ( price ) AS s FROM lines GROUP BY id ) t ON t . id = o . id",
          "SELECT to_char ( placed_on AT TIME ZONE 'CET' + id * INTERVAL '1 hour' , 'YYYY' ) , sqrt ( amount :: float8 ) ^ 2 , string_agg ( left ( code , 2 ) , ',' ORDER BY id ) , stddev ( id :: real ) FROM orders WHERE code ~ ANY ( ARRAY [ '^c' ] ) AND placed_on < current_date GROUP BY 1 , 2",
          "SELECT DISTINCT b . * FROM orders a JOIN lines l ON l . number = a . id RIGHT JOIN orders b ON b . amount = a . amount WHERE NOT EXISTS ( SELECT 1 FROM b . notes ) AND b . id IN ( SELECT number FROM lines WHERE price > b . amount )",
          "SELECT region , t . n , ( SELECT max ( price ) FROM lines WHERE number = t . n ) FROM orders o FULL JOIN orders p USING ( region ) LEFT JOIN LATERAL ( SELECT id AS n FROM notes WHERE id = o . id + 1 ORDER BY body LIMIT 1 ) t ON p . id > n , generate_series ( 1 , 2 ) g",
          "EXPLAIN SELECT DISTINCT ON ( region ) id , lag ( code , 1 ) OVER w , sum ( amount ) OVER ( w RANGE BETWEEN 1 PRECEDING AND CURRENT ROW ) , ntile ( 2 ) OVER ( ) FROM orders WINDOW w AS ( PARTITION BY region ORDER BY amount ) ORDER BY region , rank ( ) OVER w",
          "SELECT region , grouping ( region , code ) , array_agg ( id ORDER BY id ) [ 1 ] , percentile_disc ( ARRAY [ 0.5 ] ) WITHIN GROUP ( ORDER BY amount ) , corr ( id , amount ) FROM orders GROUP BY ROLLUP ( region ) , GROUPING SETS ( code , ( ) ) HAVING count ( * ) > ( SELECT count ( * ) FROM notes WHERE author = region )",
          "WITH RECURSIVE r ( n , path ) AS ( SELECT 1 :: bigint , ARRAY [ 1 :: bigint ] UNION SELECT id , path || id FROM r JOIN orders ON id = n + 1 WHERE id <> ALL ( path ) ) SELECT unnest ( path ) FROM r EXCEPT ALL SELECT id FROM lines INTERSECT SELECT id FROM notes",
          "SELECT regexp_replace ( code , '(o)' , '\\1' , 'g' ) , lpad ( region , 3 , code ) , width_bucket ( ln ( id ) , 0 , 2 , 3 ) , age ( make_date ( 2020 , 1 , 2 ) , placed_on ) , levenshtein ( code , region ) FROM orders WHERE to_tsvector ( 'simple' , code ) @@ plainto_tsquery ( 'simple' , 'code' ) OR code % region");
  private static final List<String> EXTRA_TOKENS =
      List.of(
          "$1",
          "$0",
          "$99999999999",
          "''",
          "'\\'",
          "\"\"",
          "'",
          "/*",
          "--",
          ";",
          "😀",
          "1e999",
          "1e99999",
          "0",
          ".5",
          "2147483647",
          "9223372036854775807",
          "'9999-12-31'",
          "_version",
          "date",
          "varchar",
          "bool",
          "ALL",
          "UNION",
          "[");

  @Test
  void mutatedStatementsFailOnlyWithClientErrors(@TempDir Path directory) {
    OrdersFixture orders = new OrdersFixture(8, directory);
    // A mutation can make a series or a recursion endless.
    orders.timeout = Duration.ofSeconds(1);
    List<List<String>> corpus =
        new ArrayList<>(STATEMENTS.stream().map(Splitter.on(' ')::splitToList).toList());
    List<String> vocabulary =
        Stream.concat(corpus.stream().flatMap(List::stream), EXTRA_TOKENS.stream()).toList();
    Random random = new Random(Long.getLong("fuzz.seed", 1));
    for (int i = Integer.getInteger("fuzz.count", 30_000); i > 0; i--) {
      List<String> tokens = mutate(corpus, vocabulary, random);
      String sql = String.join(" ", tokens);
      orders.readers.requests.clear();
      String select = sql.replaceFirst("^(EXPLAIN |ANALYZE )*", "");
      try {
        if (sql.contains("$1")) {
          orders.query(
              sql,
              new Object[] {
                Arrays.asList(1L, "2", null, true, BigDecimal.TEN).get(random.nextInt(5))
              });
        } else {
          assertThat(orders.queryInPages(select, 3)).as(sql).isEqualTo(orders.query(select));
          orders.query(sql);
        }
        // Statements that run are mutated further, which reaches deeper than the parser.
        corpus.add(tokens);
      } catch (DocfedException e) {
        boolean isEndless =
            e.getCode() == ErrorCode.TIMEOUT
                && (sql.contains("RECURSIVE") || sql.contains("generate_series"));
        if (!isEndless) {
          assertThat(e.getCode().getHttpStatus()).as("%s: %s", sql, e).isIn(400, 413);
        }
      } catch (RuntimeException e) {
        throw new AssertionError(sql, e);
      }
    }
    assertThat(corpus).hasSizeGreaterThan(500);
  }

  private static List<String> mutate(
      List<List<String>> corpus, List<String> vocabulary, Random random) {
    List<String> tokens =
        new ArrayList<>(
            corpus.get(random.nextInt(random.nextBoolean() ? STATEMENTS.size() : corpus.size())));
    int start = random.nextInt(tokens.size());
    List<String> target = tokens.subList(start, Math.min(tokens.size(), start + random.nextInt(4)));
    target.clear();
    if (random.nextBoolean()) {
      target.add(vocabulary.get(random.nextInt(vocabulary.size())));
    } else {
      List<String> sourceTokens = corpus.get(random.nextInt(corpus.size()));
      int first = random.nextInt(sourceTokens.size());
      target.addAll(
          sourceTokens.subList(first, Math.min(sourceTokens.size(), first + random.nextInt(6))));
    }
    return tokens;
  }
}
