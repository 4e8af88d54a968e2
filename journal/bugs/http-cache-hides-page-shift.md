# A cache hid a shift of pages, and the owner's changes

**How it showed.** A cache held the first page when the owner deleted one of its records. docfed read that page twice, found it unchanged, and read a current second page. Complete answers lacked record 11, with links and with page numbers.

**Cause.** Requests had no `Cache-Control`, and no response was examined for signs of a cache. Even one response could be arbitrarily old.

**Fix.** `CacheBypass`, which the [proofs](../read-proofs.md) describe. The link in that script has no proof, and is refused.

**Test.** `CacheTest`, whose cache ignores `no-cache` and sends no `Age`, as nginx does.

**What remains.** A cache that ignores `no-cache`, and whose responses have no header that suggests it, cannot be detected. Outside `monotonic` paging and document versions, it needs `cache_policy: bypass`.
