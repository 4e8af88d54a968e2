# A console test raced with a view

`tests/console-outage-test-races-with-view`. A defect of the test, not of the product.

**Found by** CI.

**How it showed.** "a dossier opened in an outage can be amended, except for the missing part" creates a dossier, stops the treasury, and expects the payments to be marked as unknown. In one run the page showed "Payments (0)", which is the right answer.

**Cause.** The view `all_dossiers` holds the payments, and answers for a stopped source once it has applied the create. The test passed only if the treasury stopped first.

**Fix.** The port P03 of the console's federation has `allow_copies: false`, and the test creates its dossier there and stops that port. Its assertions are the same. The other tests create their dossiers at P01, which the views still hold.

**Test.** With a temporary pause of 5 s before the treasury's stop, the old test failed. The new one passed with that pause before both stops.

**Not chosen.** `allow_copies: false` for the treasury and P01 also passed, but takes most other console tests off the views.
