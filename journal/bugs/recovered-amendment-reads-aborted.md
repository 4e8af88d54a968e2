# An amendment that a recovery has kept reads as aborted

`known/recovered-amendment-reads-aborted`. **Open.**

**Found by** a model tester of `docfed recover`.

**How it shows.** An amendment commits after the last backup, the commit log is lost, and `docfed recover` keeps the database that holds it. `GET /v1/amendments/ID` then says `aborted`, and a resend commits again, over any later change.

**Cause.** Only the commit log has amendment ids, and it calls an id that it lacks `aborted`.

**No fix was built.** The header's database could keep the ids since the last backup, for `recover` to put into the log. Or the log could answer `unknown` for ids that it has not seen since a recovery.

**Test.** The script of this name, which is expected to fail.
