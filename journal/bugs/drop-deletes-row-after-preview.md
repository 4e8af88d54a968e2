# A preview omits unmapped data that its amendment destroys

Partly open. **Found by** a model that listed the known issues.

**Fixed.** Beyond 1 MiB of changes, and for a create under a row filter, a preview tried no insert or update, and its empty `unmapped_data` looked complete. It now has `unmapped_data_incomplete`, which the console shows. Test: `UnmappedDataTest.previewSaysIfItHasNotTriedTheChanges`, which failed before.

**Open.** A drop deletes a cascading row that the owner has added since the preview. Nothing links the two requests: a preview is optional, and writes nothing. Even with a link, a managed database is written after the commit, when the drop can no longer be refused. The choice is then to delete the row, as the owner's own foreign key asks, or to [stop the shard](move-deletes-late-attachment.md). A move stops, because nobody asked to delete anything. A drop deletes, and does not report that row.

The script `drop-deletes-row-after-preview` shows it.
