# Added members begin a second log

**Found by** a model tester of the log's membership.

**How it showed.** Members 1 to 3 held six commits. The cluster file was edited to members 3 to 5, and member 3 lost its disk. After `cluster start`, members 3 to 5 led a new, empty log beside the real one. With 1 and 2 paused, `cluster apply` reported nothing to change, and stopped the only copies. The source refused the new log, so no answer was wrong.

**Cause.** Empty nodes that agree on their members begin a log, and only the edited file told them who the members were.

**Fix.** [A record of the members](../log-membership.md#a-record-of-the-members-on-each-machine) outside the nodes' directories. An empty node also asks the recorded members, and begins no log with others. Nodes of the other roles keep such a record too, and an empty node asks them for it.

**Test.** `LogMemberEditTest`.
