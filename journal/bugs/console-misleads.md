# Four ways in which the console misled

Fixed.

**Found by** a model tester of the console, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| An earlier version's values stood above the current version's heading, with their label off screen | The label scrolled away | The version has a border, and its label stays in view |
| A character that was typed and deleted again reverted another officer's value, with no way to keep it | Any input marked the field as typed | Deleting back to the stored text clears the mark. Typing the stored value [still asks for it](console-drops-value-equal-to-old-row.md). Each overwritten field has a button that keeps the other value |
| "Add it again" restored values that the other officer had changed before the deletion | The draft kept the row that it had last seen | The rebase finds the deletion in the history, and reads the row just before it |
| Saving an edited search saved the earlier one | The form belongs to the result | It asks to run the search first |
| 125000.50 in line 3,000 showed as "12500…" | Columns were sized by the first 500 items, in the headings' smaller font | They widen with each block, numbers never share a width, and every cell has a tooltip |

**Tests.** Six in `alerts.test.js`, `collisions.test.js` and `document.test.js`. All failed without the fixes.

**Cost.** A rebase over a deleted item reads the history once. If the deletion is not among the last 100 amendments, or its snapshot has expired, the item keeps the values that the draft knew, which the editor and the preview show.
