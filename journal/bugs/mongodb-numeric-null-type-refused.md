# A validator's numeric code for null was not recognized

**Id:** `verify-databases/mongodb-numeric-null-type-refused`

**Found by** a model tester of the fixes for external databases. No release had it: it came with the fix for absent MongoDB properties.

**How it showed.** With the owner's validator `$type: [2, 10]`, which allows a string or null, an amendment that set the field to NULL got 400.

**Cause.** `OwnerValidator` recognized the alias `"null"` only.

**Fix.** It also recognizes the numeric code 10.

**Test.** `OwnerDocumentTest`. It was not run without the fix; the tester's script failed before the fix and passes with it.

**Cost.** None in speed, availability or format.
