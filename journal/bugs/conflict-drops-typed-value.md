# After a conflict, a typed value was dropped and the console said "saved"

**Id:** `console/conflict-drops-typed-value`

**Found by** a model tester of the console area.

**How it showed.** An officer edited an item of quantity 228, while another committed the quantity 5. After "Preview against the new version", the first typed 228 again. The console saved the rest of the draft, and left the quantity at 5.

**Cause.** Only the draft's version moved on. Each edit still compared the typed text with the old row, and so did the page's "Amend" buttons.

**Fix.** `rebaseDraft` reads the new version and every edited row at one snapshot, and the page reloads before the next preview.

**Test.** The browser tests in `shared-drafts.test.js`, the first. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
