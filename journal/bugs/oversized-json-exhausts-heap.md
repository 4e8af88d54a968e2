# One oversized JSON value ended a mediator

Fixed. A model tester of limits found it.

**How it showed.** An amendment or an import with 60 MiB of `[{},{},...]` exhausted a heap of 1 GiB.

**Cause.** The limit of 1 MiB was checked on the text of the finished tree. Arrays collected all elements first, too.

**Fix.** Both readers count while they parse.

**Cost.** A value is also refused if only its repeated keys make it too long.

**Test.** `OversizedValueTest`.
