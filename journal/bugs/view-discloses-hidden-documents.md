# While a source was down, a view disclosed the values of hidden documents

`access/view-discloses-hidden-documents`. Found by a model tester of the access area.

**How it showed.** A view held `amount` but not the row filter's `status`. With one partition down, `id = $1 AND amount >= $2` got 503 if the hidden document matched, and otherwise no rows. Twenty queries gave its amount.

**Cause.** The view evaluated the user's conjuncts and the sources the row filter, so the view's hidden matches decided whether a source was called.

**Fix.** `ViewChoice.divide` gives the view the row filter too whenever it leaves conjuncts to the sources, and rejects a view that cannot evaluate it. The fallback for uncovered ids gets the same conjuncts. Putting the view behind the barrier instead would also list every visible document, so it would gain little.

**Test.** `ViewQueryTest.hiddenMatchesOfAViewDoNotDecideWhetherASearchFails`.

**Cost and limits.** A user with a row filter no longer searches a view that lacks the filter's fields, which can be much slower; not measured.
