# The limits that remain, and why

At 77807e3b, a model listed 56 sentences of the manual that weakened a promise or contradicted another sentence. Those that described a bug have a file in `bugs/`, and the open ones are the README's known issues. The contradictions were resolved in the manual. This entry has the rest, with the reason why each stays.

## Lost data

| Limit | Reason |
|---|---|
| Adopted rows, and columns that docfed does not map, need the database's own backup. | They are the owner's, who may forbid copies, and docfed cannot interpret unmapped ones. A database that lacks adopted rows is detected and not served. |
| Losing two of three commit-log disks needs a restore, which loses later changes and their ids. | An acknowledged commit may have been on only those two. The third cannot know, so the cluster stops instead of guessing. |
| With two replicas, an amendment needs only one. | The commit log holds it on two machines, and the other replica replays it before it answers. Nothing is lost. |
| A forced adoption writes earlier amendments over the owner's values. | Two writers changed one value, and only the operator knows which is right. Keeping the acknowledged write is the default that loses no promise. |
| A new PostgreSQL partition can be truncated before it is guarded, and MongoDB cannot refuse a delete. | Only a superuser's event trigger runs at `CREATE TABLE`, and a validator does not see deletes. The node detects both and stops answering. |
| `override_constraints` sets an owner's rule aside. | It is off by default. After a commit, either the rule or the shard has to give way. |

## Answers

| Limit | Reason |
|---|---|
| A read-only source has no versions, and its pages are separate reads. | Its owner does not tell docfed about writes, and holding a transaction open between pages would burden the owner's database. A page that could miss or repeat a row is refused. |
| `drop` leaves the rows of read-only sources, and later rows join whichever document has their id. | docfed may not write there, and the id is the only link. |
| External databases need their own checksums. | docfed sees only what the database returns. |
| HTTP sources rely on `validated`, `monotonic`, `immutable` and `not_found_is_empty`, and mappings on `may_be_absent`. | Each states a fact that no finite set of requests can verify. All are off by default. |
| A repeated local time in a database is read as the later instant. | The stored value does not say which one it is, and PostgreSQL chooses the same. |
| Partial aggregates cover only known values. | The others are unreachable. The answer is partial only on request, and says so. |
| A 401, 403 or 429 says nothing about an earlier attempt. | It is sent before the request may read the outcome. |
| An uncorrelated subquery runs even in a `CASE` branch that no row takes. | Its values go into the sources' subqueries, so it runs first. The result is an error, never another answer. |
| `AND` may not guard a division by a test of another column or of an uncorrelated subquery. | PostgreSQL's manual ("Expression Evaluation Rules") leaves the order undefined and prescribes `CASE`, which works in docfed. PostgreSQL 15 itself fails on `abs(abs(weight)) > 0 AND 10 / weight > 1`. The result is an error, never another answer. |
| `[[:punct:]]` does not match characters newer than Unicode 6.0, such as U+1F600. | The tables are RE2/J's. PostgreSQL's answer depends on the locale: true in `C.utf8`, false in `C` and `und-x-icu`. |
| `EST5EDT` can have other offsets than in PostgreSQL, as in the years 99 and 1950. | The answer depends on the installed time zone database. The JDK's (2026a) gives New York's offsets, while Debian's (2025b), which PostgreSQL read, has a separate zone. |
| The units `century` and `milliseconds` of `extract`, some spellings of dates and intervals, and two forms of a subquery with `GROUP BY` are refused. | The manual never listed these forms, so they would be new features. Each gets an error, never another answer. |

## Disclosure

| Limit | Reason |
|---|---|
| A writer can learn that an id or a unique value is taken. | Uniqueness across hidden documents requires refusing the write. |
| Snapshot numbers show the count of commits. | Clients compare and resend them. |
| Response times are not padded. | Padding to the slowest case would make every request as slow as the largest document. |
| A JWT without a stored user has no policy, `admin.token` does not expire, and `cluster.secret` gives full access. | `role_claim` is optional. The other two are what sets up and recovers the accounts. |
| Backups and logs are not encrypted, and `COPY` and `raw-csv` do not escape formulas. | They must hold the values unchanged. The `csv` format is the one for spreadsheets. |
| A crash can lose the audit outcome of a read. | The record that the read started is synced first, and has the statement. |

## Availability

| Limit | Reason |
|---|---|
| A restarted commit-log node rejoins only after both others have answered. | It cannot tell that its disk is an old copy. See [log recovery](log-recovery.md). |
| A node exits on a full or damaged disk, and the commit log grows with the history. | Only an operator can add space, and histories and amendment ids are promised to be permanent. |
| Writes to a PostgreSQL table with triggers need both of two replicas. | Two such writes must meet on one replica to be checked together. |
| With a row filter such as `<>`, a visible id can get 503 while another partition is down. | Answering only for visible ids would disclose which ids are hidden. |
| An edit of the federation can refuse writes, and an upgrade stops the cluster. | Nodes with different definitions must not both write. |
| An HTTP scan has at most `max_rows`, and the console holds a download in memory. | The first is a setting with a clear error. `docfed sql` streams large exports. |

## Speed

These could be improved, but no attempt was made, because none gives a wrong answer: the pauses of a busy source's collector, the minute after a full restart, searches without views or during a view's rebuild, a prefix index that is omitted for its size, and the wait behind a drop of 500,000 items in MongoDB.
