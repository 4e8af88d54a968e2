# A row filter on `_version` ignored the version floor in amendments

`clients/row-filter-ignores-version-floor`

**Found by** a model tester of the clients area.

**How it showed.** After the forced adoption of a source without versions, a user with the row filter `_version <= 1` got 404 for a document, but 200 for the preview of its drop. With `_version >= FLOOR`, queries showed a document whose amendment got 404.

**Cause.** A gap in [the version floor](forced-adoption-of-other-source-keeps-versions.md): `DocumentDraft.isVisible` tested the stored version.

**Fix.** It tests the version that queries report. Amendments, previews and histories share that check.

**Test.** `VersionFloorTest`, in which the hidden document's amendment got 409 before the fix.

**Cost.** None.
