# The console dropped a typed value that equalled the draft's old row

**Found by** a model tester of the console, in Chromium.

**How it showed.** A line's quantity was 92. Another officer committed 5. The first saw the conflict, typed 92, previewed against the new version and committed. The console said "saved", and the quantity was 5.

**Cause.** A draft stored only the texts that differed from its row, and a rebase then replaced that row. The earlier fix, in [conflict-drops-typed-value](conflict-drops-typed-value.md), covered only typing after the rebase.

**The same kind.**

- With 92 as the only typed value, the preview said that nothing had changed, without reading the document's version.
- A draft's texts for a field that a new policy or schema lacked had no editor, and the next keystroke stored the draft without them.
- A rebase replaced a row without a trace, so a duty was previewed on other goods under the same line number. The edit of a deleted line became an upsert, which either failed or added the line again.

**Fix.** A draft holds every field that was typed in, and each row as its editor first showed it. The editor and the preview list each difference from that row, and say which the amendment overwrites. An edit of a deleted item blocks the preview until the officer adds the item again or drops the edit. Texts without a field are listed, and lock the form until the officer removes them.

| Option for a changed row | Verdict |
|---|---|
| Send every typed value, changed or not | Not built: an unchanged value would need its source to be up, and fire its triggers |
| Ask for a choice on each field | Not built: the preview already needs a confirmation, and a typed value is the choice |
| Mark the row in the editor and the preview | Chosen. It also covers fields that the officer did not type in |

**Test.** `collisions.test.js`. Nine of its ten tests failed without the fix, and the tenth checks that other rows are not marked.

**Limit.** A row that was deleted and added again with equal values is not marked.
