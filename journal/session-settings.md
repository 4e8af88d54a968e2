# PostgreSQL sessions have the owner's settings

## Problem

The owner's views, defaults and triggers run in docfed's session, whose settings [changed their values](bugs/view-reads-in-utc-session.md). Those settings existed because docfed's own statements and checksums needed them. Options without numbers were rejected by reasoning, and not built.

## Finding the owner's zone

pgjdbc 42.7.15 always sends `TimeZone` and `DateStyle=ISO` in its StartupMessage. The server then uses them as the values that `RESET` restores, and shows its configured ones only to a superuser.

| option | verdict |
|---|---|
| Use the source's `time_zone` | It describes `timestamp` columns, which often hold UTC in a database with a local zone. A source with only `timestamptz` columns has none |
| Read `pg_db_role_setting` | Misses `postgresql.conf` and the command line, where `initdb` puts the zone |
| Assume `log_timezone` | A guess |
| A second client library for one probe | Needs its own TLS and authentication options |
| Remove both parameters from the StartupMessage, in the driver's `socketFactory` and `sslfactory` | Chosen. The session is then one like psql's |

The driver also closes a connection that reports a `DateStyle` other than ISO. Refusing such databases would have stopped sources that work today, so the same filter renames that report. It reads only each message's header. GSS encryption and other socket factories cannot be filtered, and are refused.

`ALTER ROLE owner SET ...` and a schema with the owner's name are common in old databases, and docfed logs in with another role. `OwnerSettings` copies a fixed list of settings, and the search path. It copies no custom setting such as `app.tenant`, which can decide which rows a view shows.

## Statements that need no setting

| setting | what depended on it | now |
|---|---|---|
| `DateStyle`, `TimeZone` | Dates in results | `date_send` and its relatives, whose bytes Java decodes |
| `extra_float_digits` | The shortest decimal of a float with more than 6 or 15 digits | The text form if the setting is positive. Otherwise a search with `to_char`, which a test compares with it |
| `array_nulls` | NULL in array parameters | `array_replace` of a text that the array lacks |
| `standard_conforming_strings`, `transform_null_equals`, `quote_all_identifiers` | Nothing but the parsing of a plan in `config check` | Not set |

## Checksums

| checksum | choice |
|---|---|
| The adopted rows, in the commit log | One scan under `SET LOCAL` of the former settings, inside a savepoint. Its values are unchanged, so the log needs no migration. It never used time zone data |
| Each table's sum, which every write adjusts | Switching settings twice in each write would run between the owner's deferred triggers. Instead `to_json` gives the former text under any setting |

A `timestamp` in a zone with rules is now hashed as its local time, and `ChecksumSignature` lists those columns. A signature of an earlier release lists none, which describes its sum exactly, so the migration is the ordinary handling of a changed signature: if the table's layout has changed, the stored sum is verified with its own formula, and then one scan replaces it. Other tables keep their sums and are not scanned.

The earlier sum was the same for `timestamp` and `timestamptz`, so that an owner could change the type. That still works: the verification converts the new column to the form that the signature names. Only that one comparison uses the server's time zone data.

An earlier release's sum cannot be verified on a server whose rules have changed for a stored time. So upgrade docfed before moving such a database.
