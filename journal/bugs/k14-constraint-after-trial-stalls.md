# A constraint that was added after the trial stopped the whole shard

`postgres/k14-constraint-after-trial-stalls`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** The owner added a `CHECK` between an amendment's trial and its commit. The amendment got 200, the node stayed `recovering`, and queries of other documents failed too.

**Cause.** A node answered only once it had applied every commit.

**Fix.** While a trial of the refused commit fails, `RefusedCommits` reads the log ahead and collects the documents of the waiting commits. The node answers each subquery whose ids or range exclude those documents. Searches over all ids, and writes, still fail until the owner removes the cause, and so does everything after a restart of the node or behind a refused import or large amendment. Holding a table lock until the commit was rejected: the owner's DDL would queue for it, and the node's own write behind the DDL.

**Test.** `ChangeDryRunTest.answersEveryReadWhileTheStoreRefusesACommit`.

**Cost.** Every 10 s the node repeats the write itself, and reopens its store if that fails.

## A shorter interval, and what stays open

**Fix.** While a node holds intents, `RuleMonitor` reads a hash of the tables' constraints, triggers, indexes and columns every 100 ms. When it changes, the node commits a fence, so the mediators prepare their amendments again. The bug's script now gets 400 for the amendment, and the node stays `ready`.

**Test.** `ChangeTrialTest.fencesAPreparedChangeWhenTheRulesChange`, which failed without the fix, and `TrialTest.ruleVersionChangesWithConstraintsButNotWithRows`.

**Cost.** Ten catalog queries a second while intents exist, and one for a prepare on a shard that has none.

**Open.** A constraint still stops the shard's writes if it arrives just before the commit, between the commit and its write, or after an import's trial. The script `constraint-after-commit-stops-writes` shows the second case, and is expected to fail. Two complete designs were considered and not built:

- `override_constraints` as the default changes the owner's schema without consent, and cannot pass a unique index.
- Side tables could hold the refused documents, and reads could unite them with the owner's tables. That changes reads, trials, checksums and the release of a database, and risks wrong answers in place of an outage.

**Why no lock closes it.** A third design was worked through and not built: hold a table lock from the trial to the write. It cannot cover a node that is down, or a replica that had no part in the prepare, because the owner's `ALTER TABLE` then meets no session of docfed. An event trigger needs a superuser, and such a replica's database holds no trace of the commit for it to find. Once the constraint is valid and the write is acknowledged, the table cannot hold both. What remains is to weaken the constraint, to keep the rows elsewhere, or to wait, which is the default and loses nothing.

## Searches too

**Fix.** The node could already combine its store with unapplied commits, for reads during a large commit. `Backlog` now holds the waiting commits in that form, instead of only their ids, so every read is exact. This is the design with side tables above, without the tables: the log holds the documents, and nothing is written until the owner has decided.

**Test.** `ChangeDryRunTest.answersEveryReadWhileTheStoreRefusesACommit`, which failed without the fix.

**Measured** on a running cluster, with a sum over all documents every 20 ms for 25 s: 722 right answers, none wrong, and 26 refusals. The node repeats the write every 10 s, and answers nothing while it reopens its store. Before, the sum got 503 throughout.

**Open.** Amendments of the shard are refused, and a node that restarts answers nothing, because its store has not passed the checks of readiness.

## Amendments too

**Fix.** With a backlog, a prepare takes the path that it takes during a large commit: it is tried after the waiting changes of its own document, and accepted if it depends on no other.

**Test.** `LateConstraintTest`. The script showed the refusal before.

**Open.** The backlog is in memory, so amendments stop after about 2,000 commits, and at a restart. The script now shows the restart. Writing the later commits around the refused one would remove both limits, but a database's position would then no longer say what it holds, on which backups, copies and `recover` rely.
