# A cascade from a system-versioned table was missed

## Symptom

A delete from an unmapped MariaDB table `WITH SYSTEM VERSIONING` cascaded to mapped rows, which stayed in the mirror.

## Cause

The binary log has that delete as an update of a hidden column. System versioning was refused only for mapped tables.

## Fix

It is refused for every table whose events capture reads. `PrerequisitesTest.refusesASystemVersionedTableThatCascadesToAMappedOne` failed before the fix.
