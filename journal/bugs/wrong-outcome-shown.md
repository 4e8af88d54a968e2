# The console said that a saved draft was not saved

**Id:** `console/wrong-outcome-shown`

**Found by** a model tester of the console area.

**How it showed.** Two tabs showed one draft with a new payment. After one had committed it, the other said "Nothing of yours was saved" and asked for another payment number, which stored the payment twice. "The amendment is saved" also stayed beside the next refusal, a refusal after leaving the page was not shown, and the draft of a hidden dossier could not be discarded.

**Cause.** A form never learned what had become of its stored draft, and an outcome was shown only in the form that had sent it.

**Fix.** When the stored draft disappears, the form reloads the document and says why ([two-tabs-lose-draft](two-tabs-lose-draft.md)). The next edit removes the old banner. An outcome whose form is gone appears on the current page. A document that cannot be opened offers to discard its draft.

**Test.** The browser tests in `shared-drafts.test.js`: a committed draft, a refusal on another page, and a hidden dossier. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
