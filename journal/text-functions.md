# Word search and similarity as functions of one row

## Problem

The sources answer whatever a view lacks, so a text index can only ever be a filter of candidates. The functions that define the answer must exist first, and must equal PostgreSQL's, whose parser treats host names, addresses, paths, numbers, hyphenated words and tags specially.

## Options

| Option | Verdict |
|---|---|
| Split at everything but letters and digits | Not built. `3.5`, `a.org` and `foo-bar` would match other rows than in PostgreSQL |
| A Lucene analyzer | Not built. None has PostgreSQL's token classes |
| A parser written from PostgreSQL's behavior, and compared with it on random text | Chosen |
| `tsvector` and `tsquery` as types | Not built. `@@` is one call of the text and the query, which is also the shape that an index needs |

`WordParser` tries the kinds of tokens in PostgreSQL's order. `PostgresConformanceTest` searches random texts, made of words and punctuation, for parts of themselves. The first version differed from PostgreSQL 15 in 7 of 200 statements of 500 pairs each, all for a comment that ends in `--->`.

`regexp_replace` has the same difficulty. RE2 in its longest-match mode finds the same match as PostgreSQL for greedy patterns, but may divide it differently between groups under `|` or repetition. Those uses are refused.
