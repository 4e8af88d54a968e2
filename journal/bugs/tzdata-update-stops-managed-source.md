# Newer time zone data stopped a managed source

**Found by** a model tester, who moved a dump to a server whose rules for America/Vancouver had changed.

**How it showed.** The node stayed `recovering`, and reported that the rows differed from those that it had written.

**Cause.** A `timestamp` column was hashed as an instant, which the server computed from its time zone data.

**Fix.** It is hashed as the stored local time. See [the design](../session-settings.md#checksums).

**Test.** `ChecksumStabilityTest.checksumOfLocalTimesDoesNotDependOnTheZonesRules`, which failed without the fix.
