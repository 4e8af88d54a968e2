# Text indexes

## Problem

`description LIKE '%steel%'` ran for over 20 s on 3 million dossiers, because the mediator fetched and tested every line item. [Word search and similarity](text-functions.md) existed only as functions of one row.

## Decisions

| Question | Chosen | Not built, and why |
|---|---|---|
| Where the index lives | In the segment, beside the rows | A Lucene index needs its own commits, merges, numbering and recovery |
| How a predicate reaches it | An exact `FieldFilter.Text`. A source without the capability gets the existing recheck, and "the same item" and `NOT EXISTS` need no code | A candidate filter beside a residual: the residual would fetch each candidate's items, and need the mediator's operators in each slice |
| Tokens and trigrams | pg_trgm's trigrams alone. A word is looked up by its inner trigrams and its last one, and then parsed | A token index as well. It would help only words of one letter. No word start can be assumed: `1.5kg` has the lexeme `kg` |
| What has postings | Each dictionary entry once, each entry's rows, and the trigrams of each literal tail | Trigrams of every row: by calculation about 100 bytes a line item instead of 22 |
| Sizes | An upper bound from the column's byte count | Counting first needs a third pass over the spool |

A `TextColumn` already splits a value after its last space into a head from a dictionary and a tail. No trigram spans that space. So a row's candidacy follows from two scores, its head's and its tail's: sets of word parts, or counts of shared trigrams. `TextLookup` lists candidates in growing windows, and `TextPredicate` is the exact test, which evaluates each head once.

A filter must not fail, or the index would decide whether a search does. The parser's limit of 100 hosts joined by `@` became a loop.

## Measurements

3,000,000 dossiers, all 37 processes on 4 cores that other work also used (load 50 to 60 on 32 cores), views in the mediator. A page is 50 whole dossiers. The figures are the median time and the mean CPU of all nodes, in ms, of 30 requests in one run. They precede the change for word order below.

| Text | With a lab filter | With a treasury filter | With a carrier |
|---|--:|--:|--:|
| one word | 3.9 / 4.3 | 4.9 / 5.3 | 2.6 / 3.3 |
| two words | 7.1 / 8.0 | 5.4 / 7.3 | 3.5 / 3.3 |
| a substring across two words | 15.7 / 29.0 | 16.4 / 28.0 | 9.8 / 13.0 |
| a model code of 5 characters (0 or 1 match) | 6.5 / 7.3 | 3.0 / 5.0 | 2.0 / 2.3 |
| a name with two typing errors | 2.1 / 2.0 | 2.5 / 2.7 | 1.8 / 2.7 |

An even mix of these at 150/s had p50 7.3 ms and p99 47 ms, at 9.3 ms of CPU each. The run before it, on cold code and files, had p99 698 ms. So 500/s needs about 5 cores. The target of 500/s on 30 million was not measured, because that data needs 60 GB of disk, and neither was OpenSearch. A search without matches visits every slice, so its cost grows with the data.

The view takes 2,226 MiB, most of it the six trigrams of each item's random model code. Delta-coded postings would save about a third by calculation.

## Failures and wrong guesses

- `'%ump kni%'` took nearly four times the CPU of two words. Every head with both parts, in any order, was a candidate, and each of its rows was decoded. The last part of a pattern must be in the tail unless the head matches alone, which now removes such heads. In a later run, on a machine that was twice as slow, its CPU time was 1.3 to 1.9 times that of two words, against 3.6 to 3.9 times before. The mix then had p99 65 and 88 ms at 150/s.
- The first version made a text filter of every such predicate, since a store's scan is far faster than the mediator's. But a store may test its filters before the row filter, and `ConditionTranslatorTest` showed that a user's `LIKE` then ran on hidden documents. Only a field with a declared index gets the filter now, and [only for a user without a row filter](bugs/text-index-timing-discloses-hidden-words.md).
