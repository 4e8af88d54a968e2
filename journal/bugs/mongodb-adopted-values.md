# MongoDB values were read that could not be written again

**Found by** a model tester of connectors.

**How it showed.**

- A `JSON` field at `meta.attributes` read as `{"meta": "unmapped note"}` where `meta` was a text. Where it was an array, an amendment overwrote every element, and did not show.
- An adopted JSON value with a `$schema` key refused amendments of its row's other fields, and its backup did not restore.
- An array element beyond the year 9999 passed `config check --values`, and failed queries with 400.

**Cause.** A parent that is no document was reported as a wrapper document, which only the JSON type accepts. Restores and the measurement of a row's size converted every value under the limits of new ones. Elements skipped the scalar's check.

**Fix.** Such a parent is a marker that no type accepts, and elements are checked. A restore and the measurement convert whatever can be read: any key or depth, and a number that its entry in `types` cannot hold. Imports and amendments keep their limits, so the store has `beginCopy` beside `beginLoad`. Refusing these values at adoption would have left the existing backups unrestorable.

**Cost.** A managed source that has adopted such a parent or element now fails the reads of that field, until the owner corrects it after a release of the database.

**Test.** `AdoptedValueTest`. It failed without the fix.
