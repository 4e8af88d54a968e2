# The PostgreSQL protocol

## The system catalog

Clients learn the schema by sending SQL over `pg_catalog`. psql's `\d` sends about ten statements with joins, casts, `UNION`, array subqueries and regular expressions, and pgJDBC adds a window function. The engine's SQL has none of that.

| Option | Verdict |
|---|---|
| Recognize each client's statements by pattern | Not built. It breaks with a client's next version, and a filter that the pattern overlooks gives a wrong list without an error |
| Embed H2 and load the catalog into it | Not built. It needs text rewriting for PostgreSQL's operators, and runs users' SQL in the mediator with no bound on memory |
| A small grammar, interpreted by nested loops | Chosen: about 900 lines. The tables have tens of rows |

Two rules keep it small. An unknown system table is empty, and an unknown function fails only when it is evaluated, which over an empty table is never. So the statements about triggers, policies and publications only need to parse.
A budget of steps and RE2/J bound what a statement can cost. The catalog is tried only after the engine has rejected a statement, so searches pay nothing for it.

psql's commands worked at the first run. pgJDBC 42.7.15 did not, because it spells `LIKE` as `OPERATOR(pg_catalog.~~)`, which a pattern written from older versions would also have missed.

### The first interpreter guessed, and was replaced

That interpreter had no types. A cast that it did not know became text, so `10::float8 > 9::float8` was false, and it received every `SELECT` without `FROM` that the engine refused. It typed a result column by running the query with null parameters. An unknown table had every column, so a misspelled one was NULL.
SQLAlchemy, asyncpg, psqlODBC and four methods of JDBC's metadata also failed on it. Their statements, logged by a real PostgreSQL 15, need three-part names, joins in parentheses, aggregates, `WITH RECURSIVE`, and parameter and result types, because asyncpg uses only the binary format.

| Option | Verdict |
|---|---|
| Add the missing casts and syntax to the interpreter | Not built. The next unknown type would again be text, and asyncpg needs `oid[]` inferred for a parameter before any value exists |
| Run catalog queries in the engine | Not built. The engine joins only on the identity, and that restriction is what makes its plans complete |
| Compile to typed closures, against PostgreSQL's own table definitions | Chosen |

The compiler knows booleans, integers, text and arrays. Everything else has the type `unknown`, and is either NULL or an error when it is evaluated. Text functions, `LIKE` and regular expressions are the engine's. A statement is the catalog's only if it names a system table, function or type; otherwise the engine's refusal stands.
Each condition is tested at the first table that decides it, and a join with an empty table ends before any loop. JDBC's `getImportedKeys` joins nine tables with commas, and the interpreter had enumerated their cross product.

As a check, 20,000 random expressions over integers, text, booleans and arrays ran on the compiler and on PostgreSQL 15. The first run differed in about 1% of them, in `"char"` conversions, negative OIDs and untyped `VALUES`. After the corrections, 14,952 gave equal rows, both refused 3,247, only the compiler refused 163, and only PostgreSQL refused 1,637.
One still differs: PostgreSQL gives all elements of an `IN` list one type, so a `"char"` element truncates the string literals beside it.

### Why the engine does not serve the catalog yet

The engine has since gained joins on any field, subqueries, windows and recursion, so the catalog's compiler, about 2,400 lines with its grammar, looks redundant. The move was assessed and not built. The tests of psql, JDBC's metadata, SQLAlchemy, asyncpg, psycopg and psqlODBC send 145 distinct catalog statements. The engine's grammar parses 120. The other counts below are by pattern, and no statement ran on the engine.

| Missing in the engine | Statements |
|---|--:|
| Syntax: `OPERATOR(pg_catalog.~)`, a qualified collation, joins in parentheses, `(value).field`, `&`, a table function without arguments | 25 |
| `regclass`, `regtype`, `regproc` and `regnamespace`, which are numbers that convert to and from names through the user's catalog | 45 |
| A function or type that is unknown, and fails only if a row needs it. The analyzer types every expression, and folds constants | 38 |
| Set-returning functions of records, or several in one select list | 17 |
| `ARRAY(subquery)` as a value | 5 |

It also needs these:

- `oid`, `name`, `"char"` and `int2` as types of results and parameters, because asyncpg reads the binary format. The analyzer compares `DataType`s by equality, so an alias of `BIGINT` is not enough.
- Tables and functions that the caller supplies. `set_config` has an effect, so it must not be folded when a statement is described.
- `WITH ORDINALITY`, a scalar function in `FROM`, an early end of a join with an empty table, and a budget of steps.
- A decision about `PostgresCatalogTest`, which cannot pass unchanged. It expects refusals of `FULL JOIN`, `avg`, `float8`, `varchar(1)` and `trim(BOTH ...)`, all of which the engine computes, and the SQLSTATE 42601 where the engine and PostgreSQL have 42883.

The estimate is 1,000 new lines, most of them in the analyzer that every search passes through. Start with the syntax, which is useful by itself. Then compare both engines on these statements before deleting one.

## One lexer

There were four: the engine's grammar, the catalog's grammar, regular expressions for session commands, and a loop that split scripts. They disagreed on `E''` strings and comments, and the engine read `1_000` as `1` with the alias `_000`.
A shared ANTLR lexer would need recursion for nested comments and predicates for dollar quotes and for PostgreSQL's rule on operators that end in a sign. A hand-written one is linear, and gives each grammar canonical tokens, so no analyzer knows about escapes or radixes.
It is not faster. Extracting the template of the example search took 5.9, 8.0 and 8.8 µs of CPU against 5.4, 5.4 and 6.3 µs, in alternating runs on a shared machine. Lexing each message to split it cost another 2.4 to 3.4 µs against 0.5 to 0.6 µs, so a script of one statement is not lexed for that, and takes 0.1 to 0.2 µs.

## Offsets in timestamp parameters

PostgreSQL ignores the offset of a `timestamp` without time zone, and the protocol code copied that. But docfed's timestamps are instants in UTC, and literals and HTTP parameters apply the offset, so one search gave two answers. All now share one parser and apply it. The price is that JDBC's `setTimestamp` in a JVM outside UTC now means the instant and not the wall-clock time.

## Rows of any size

A DataRow starts with its length, and a 500,000-item collection is 82 MB of JSON. Buffering it breaks the memory bound. Spooling it to a file lets slow readers fill the disk. So a row beyond 512 KiB is produced twice at the same snapshot, first to count its bytes and then to stream them.

## Latency

`docfed-server/src/test/clients/protocol-latency.mjs`, one run on 300,000 dossiers with the cluster on 6 cores of a busy machine. The two protocols alternate request by request, so both see the same noise. Medians:

| Statement | HTTP | PostgreSQL | Ratio |
|---|---|---|---|
| one dossier | 1.86 ms | 2.01 ms | 1.08 |
| the example search | 1.76 ms | 1.66 ms | 0.94 |
| 50 dossiers | 4.29 ms | 4.08 ms | 0.95 |
| 100,000 rows | 191 ms | 198 ms | 1.04 |
| a 500,000-item dossier | 423 ms | 717 ms | 1.69 |

The last row is the price of the second pass. It stays, because the alternatives give up a bound.

## What the catalog answers

The catalog has the tables and columns of PostgreSQL 15. `pg_class`, `pg_attribute`, `pg_namespace`, `pg_type`, `pg_database`, `pg_tablespace`, `pg_tables`, `pg_settings`, and `information_schema`'s `tables`, `columns`, `schemata` and `character_sets` have rows, for the fields that the user may read. The others are empty, so no keys, indexes or functions are listed.

A catalog query may use inner, left and right joins, subqueries, `WITH [RECURSIVE]`, `VALUES`, `UNION`, aggregates, `row_number()`, `ORDER BY` and `LIMIT`, and cannot read document tables. It computes booleans, integers, text and arrays. Any other type or function is refused when a row needs it.
