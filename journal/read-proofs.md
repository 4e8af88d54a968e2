# Complete answers from sources without snapshots

## Problem

An HTTP service and a standalone MongoDB server have no snapshots. docfed read them repeatedly, and took two reads that agreed for one state. That is a guess, because a change can be undone between them. Five scripts showed complete answers that were wrong:

| Script | Result before |
|---|---|
| [snapshotless-change-undone-between-reads](bugs/snapshotless-change-undone-between-reads.md) | an `OR` over two endpoints lacked a document that always matched |
| [http-binding-misses-document](bugs/http-binding-misses-document.md) | 1 of 2 documents |
| [http-link-shift-between-reads](bugs/http-link-shift-between-reads.md) | an unchanged row was missing |
| [proxy-retry-skips-page](bugs/proxy-retry-skips-page.md) | 40 of 50 rows |
| [http-cache-hides-page-shift](bugs/http-cache-hides-page-shift.md) | an unchanged row was missing |

The guess also failed queries whose answer was right, after up to 500 reads.

## What a complete answer claims

- **C1** It has every row that exists and matches throughout the query.
- **C2** Each row is one state of that row, from after the query began.
- **C3** The fragments of one document at one source are from one state, and so are the conditions that select it.

Two items of one collection that arrive on different pages of a keyset cursor, or are separate documents of a standalone MongoDB, satisfy C1 and C2 each, but may be from different states. Refusing that would refuse every keyset cursor. `paging.version`, a document version or a replica set removes the limit.

## Rules

A read that no rule covers throws `UnprovenReadException`. Its client gets `SOURCE_ERROR` with the option to set, or, with `allow_partial`, an answer that names the source.

### The pages of one list (C1)

| Proof | Why no row is skipped |
|---|---|
| One response | There is no boundary. With offsets, [that response must show](bugs/http-one-page-offset-list.md) that it is the last. |
| Overlap: a page starts with the last record of the page before | One response shows that the records are adjacent. This needs an order in which records keep their relative positions, which `stable_order` or `monotonic` declares. It serves offsets, also within links. |
| Keyset cursor: `stable_cursor` | The position is a value, which other records cannot move. |
| `paging.version` is equal in all pages | All pages are from one state. |
| `monotonic`, and the previous page is unchanged after the next was read | If records are only added at the end, a deletion cannot be undone, so an unchanged page shows that none happened. If none is removed, records only move to later pages. A filter on a mutable field voids both facts. |

A cursor that advances with each request is no keyset cursor: any retry, also a proxy's, skips a page. It needs `total`. The manual used to recommend `stable_cursor` for it, so without `total` each endpoint's first cursor is requested twice, once for each process. That checks the declaration, and is not itself the proof.

### Several lists (C1)

A record can move between the lists of two filter values. They are read separately only if the field is declared immutable. Otherwise one list without that filter is read, or, if the service requires the filter, the read is refused.

An `OR` whose operands read two mutable record groups has the same problem. With document versions, every header is a candidate, and the mediator decides each with a proven fetch. Otherwise it is refused.

### Several fragments of a document (C3)

A *record group* is the fragments that one response or one MongoDB document holds. `RecordLayout` describes the groups, and `ProvenFetch` applies these rules:

| Proof | Reads |
|---|---|
| All fragments are in one group | one |
| Only one group can change, because the others, or the header fields that are read, are declared immutable | the header's existence, each group, the existence again |
| A document version, which never recurs | the version, each group, the version again |

A collection whose endpoint is paged is read between two versions even if it is the only group, provided that documents have versions.

A document whose existence or version differs is read again, up to ten times. This is a sequence lock, not a comparison of contents. The existence test assumes that an id is not deleted and created again within one fetch.

### Standalone MongoDB (C1)

A cursor yields, so an update can move an index entry across it. A scan is a keyset cursor if it follows the natural order, or an index whose keys cannot change while the document matches. `StableIndexes` hints such an index. A view qualifies if each stage of its pipeline reads one document.

### Caches and secondaries (C2)

Every request has `Cache-Control: no-cache`. nginx ignores that by default and sends no `Age`, so a URL that no cache has seen is the only certain remedy. `CacheBypass` adds a unique parameter if a response could have been stored or has passed a known proxy, and wherever a proof compares two reads. A response that a cache evidently served all the same is refused.

A cache that leaves no sign at all breaks HTTP twice: RFC 9111 requires `Age` on a stored response, and the request said `no-cache`. Only the owner's `cache_policy: bypass` covers it.

MongoDB reads go to the primary, whatever the URL's read preference is, and a direct connection to a secondary is refused. A linearizable read [confirms that primary](bugs/mongodb-deposed-primary.md).

### A collection that exceeds one fetch (C3)

A version is compared within one fetch, so a continued collection could tear. It is never continued: the mediator discards a truncated document of a read-only source, and fetches it again whole. Above 16 MiB, every chunk reads the whole document and carries its hash. `LargeReadOnlyDocumentTest` switches the state before each call in turn, and that code is the same for every store.

## Options that were rejected

- **Refusing every read of several responses without a version or keyset cursor.** It would refuse offset paging, whose overlap is a proof.
- **An `ETag` as a version without a declaration.** Most are hashes of the content, so they recur when a change is undone, which is the original bug. `version_header: ETag` lets the owner declare that it does not.
- **A constant `total` as a proof.** A deletion before the cursor and an insertion after it keep both the total and the number of records read.
- **The unique parameter in every request.** A service may take an unknown parameter for a filter and answer 200 with no records, or 404, which `not_found_is_empty` reads as no rows. So it is used only after a response to it had records. A cache that neither obeys `no-cache` nor leaves any sign needs `cache_policy: bypass`.
- **A version property for standalone MongoDB.** Without transactions, its owner cannot change the version and another collection atomically. A replica set of one member is the simpler remedy.
- **MongoDB's write counters.** `$collStats` counts an operation when it ends, so it misses one that is running.
- **`SOURCE_UNREACHABLE` for a refusal.** The mediator drops that error's reason, and counts the replica as not ready, also for other queries.

## Results

The five scripts no longer get a wrong answer. Four are refused, and name the option to set. In the fifth, the page numbers get all rows, and the opaque link is refused.

On a running cluster, a service switched one order between two states before 30% of its requests. Nine conditions over its header and items, each as a listing and as a count, ran 40 times:

| Configuration | Right | Refused | Wrong |
|---|--:|--:|--:|
| One response | 720 | 0 | 0 |
| `document_version` | 714 | 6 | 0 |
| Two endpoints without a proof | 389 | 331 | 0 |

The last row's right answers read one endpoint, or were empty after the first. Behind nginx with `proxy_cache_valid`, a query showed the owner's deletion while a direct request still got the cached rows, with and without `Cache-Control` from the service.

**Cost.** Two fragments in one response take one request instead of four. With a version or an immutable fragment they take four, as before. A standalone MongoDB's lookup now scans the collection if the identity's only index has a further, mutable key: the repeated search that made such an index usable was a guess too.
