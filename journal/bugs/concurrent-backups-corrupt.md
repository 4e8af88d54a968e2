# Two backups into one directory both succeeded, and left a corrupt one

`leads/concurrent-backups-corrupt`

**Found by** a model tester who followed up leads.

**How it showed.** Two `docfed backup` commands with the same `--output` started within a second. Both exited with 0, and `restore` refused the result.

**Cause.** The directory was tested for emptiness long before its first file was written.

**Fix.** A backup claims the directory by creating its first file exclusively.

**Test.** `BackupLocationTest`.

**Cost.** None.
