# A history tests an added field as NULL

Fixed.

**Found** from a lead of a model tester of `cluster apply`.

**How it showed.** A column with the value `SECRET` becomes a field. A user with the row filter `classification = 'SECRET'` got a history without the amendments from before the edit. Once an amendment had cleared the field, a user with `classification IS NULL` got them.

**Cause.** Those commits have no value for the field, and the row filter read that as NULL.

**Fix.** For a commit from before such a field, the filter is tested with the value that the field was adopted with. If the document was dropped in between, no value is known, and the commit is hidden.

That still showed amendments from a time when the value was another, so such commits are [now withheld](past-versions-ignore-policy.md).
