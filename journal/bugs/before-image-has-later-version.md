# An earlier snapshot showed a later `_version`

Fixed. An independent tester found it in 2 of 1,284 recorded answers.

**How it showed.** A header was managed and its items were live. After snapshot S, the owner changed an item, and an officer amended the header. A read at S then returned the old rows with the version S + 1.

**Cause.** The amendment read the header with the version that the log gives the whole document, and wrote that into its before-image. A source undoes commits by their before-images.

**Fix.** An amendment reads the header's stored version, and asks the log separately for the one that `expected_version` needs.

**Test.** `LiveItemsTest.itemMovesBetweenOwnersWhileItsHeaderIsAmended`, which failed before.
