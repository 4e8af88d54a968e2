# A replica that stalled between two commits stayed ready

`StalledReplicaTest` hung in about half of its runs on a busy machine. The node compared itself with its peers only while it applied a commit. If its store stalled in another write of the follower, it never began the next commit, and never reported that it was behind. No answer was wrong.

The first guess, the expiry of old data, was wrong: a thread dump showed the record of the known sources. The comparison now runs whenever the follower is not waiting for the commit log.
