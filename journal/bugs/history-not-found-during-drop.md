# An imported document's history was 404 while it was dropped

`core/history-not-found-during-drop`. Found by a model tester of the core.

**How it showed.** 371 of 4,234 reads of the history of a never amended document got 404 while another client dropped it. The next read got 200.

**Cause.** The empty history and the absent header were read at two snapshots.

**Fix.** After an empty first read, both are read at one snapshot.

**Test.** `HistoryTest.documentThatIsDroppedDuringTheReadIsFound`.

**Cost.** One more read of the log for an empty history.
