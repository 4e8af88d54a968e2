# Drafting a federation from a legacy database

## Problem

`source inspect` took the table with the most referring keys for the document, which was a lookup table whenever the header's items had a surrogate key. It refused a header that is partitioned by date, because PostgreSQL makes the date part of every unique key. A draft with a `timestamp` column did not load. Options were rejected by reasoning, and not built.

## The document

A foreign key from items to their header looks like one from a header to a lookup table, so no rule is exact.

| option | verdict |
|---|---|
| Always require `--table` | A new user's first command would fail |
| The largest table | That is the items or the audit table |
| A score, and a comment that names the other candidates | Chosen. A child counts most if its key starts with the reference, its delete cascades, or its name says so. Columns, times and row counts break ties. The weights were set on the four schemas of `DatabaseInspectorTest`, not on real databases |

A wrong choice gives a working file of another document, never a wrong answer.

## Keys of partitioned tables

`(id, lodged)` without its partition column is the identity, but `(station, day)` without it is not. The catalog cannot tell them apart, so the command groups the table by the rest, for at most 10 seconds, and says in a comment what it found. A source reports two rows with one key whenever it reads them.

## Time zone

Leaving `time_zone` out was safe, but the draft then failed. It now has the database's default, which is what `now()` writes into a `timestamp` column unless a session sets another, and a comment that asks to check it.

## Surrogate keys

The draft takes the primary key as the identity, which works in every mode. `--identity` chooses another column, and tables that lack it get a [join](surrogate-keys.md).
