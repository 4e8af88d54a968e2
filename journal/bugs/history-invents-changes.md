# The history and preview of a large move listed changes that never happened

`history/history-invents-changes`. Found by a model tester of the history area.

**How it showed.** `set` of a partitioning field moved 15,000 unchanged items to another source. The history listed 11,091 of them as deleted and as inserted, and the preview showed one false deletion.

**Cause.** `ChangeReport` joined a row's two halves only within a window of 10,000 rows, but a commit groups them by source. The preview stopped between two halves, and unchanged rows filled its window.

**Fix.** `ChangeSorter` sorts a large update's rows by fragment and key in temporary files, and a window never ends between two halves. The preview drops an unchanged row as soon as it has both halves.

**Test.** `HistoryTest.largeMoveListsOnlyTheRowsThatChange`.

**Cost.** A history page reads each large update whole, and lists its rows in key order.
