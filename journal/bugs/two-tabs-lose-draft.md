# Two tabs on one document destroyed each other's edits

**Id:** `console/two-tabs-lose-draft`

**Found by** a model tester of the console area.

**How it showed.** A payment typed in one tab vanished when another tab on the same dossier added one, or only clicked "Amend". A commit's late response deleted a newer draft.

**Cause.** Each form wrote or deleted the one `localStorage` key without reading it.

**Fix.** A form follows storage events and shows the other tab's edits. Before each write it compares the stored draft with the one that it shows, and reloads it instead of overwriting it. An outcome changes the stored draft only if that still waits for the same amendment id.

**Test.** The browser tests in `shared-drafts.test.js`: two tabs, and a late response. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
