# The owner's expressions ran in UTC

**Found by** a model tester who read the store against PostgreSQL's manual.

**How it showed.** In a database with the zone Europe/Amsterdam, a view's `created::date` was the previous day for a row of 00:30, and a filter on that date missed the row. Defaults and triggers wrote such values too.

**Cause.** `Database` set `TimeZone`, `extra_float_digits` and four parser settings, so that its own statements and checksums had one meaning. The JDBC driver also sets `TimeZone` and `DateStyle`, which hides the database's.

**Fix.** Sessions keep the database's and the owner's settings, and docfed's statements no longer depend on any. See [the design](../session-settings.md).

**Test.** `SessionSettingsTest`, of which 14 cases failed without the fix. The conformance tests on an owner's tables now run under unusual values of eight settings.
