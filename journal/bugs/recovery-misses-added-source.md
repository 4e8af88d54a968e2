# A recovery omits a source that was added after the backup

Fixed.

**How it showed.** A source is added after the backup, and no commit changes it together with another. With the cluster's directory lost, `docfed recover` used the backup's federation file, reported that the sources agree, and answers lacked that source's documents.

**Cause.** A database knew other sources only through shared commits.

**Fix.** Each managed database records the names of all sources once its node is ready, and after each edit (`KnownSources`). A name that the federation file lacks is a doubt. If no database has that record, as with only embedded sources and live ones without amendments, nothing can reveal the source. A recovery into a new directory then reports that as a doubt.

**Test.** `RecoveryTest.refusesToOverwriteANewerEmbeddedStoreOrToOmitASourceOrABackup`, and `ClusterEditTest` without a database.
