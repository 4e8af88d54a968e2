# View rewriting: local-as-view for sources, global-as-view inside wrappers

## Problem

A query names only the global schema. Thirty ports each hold a horizontal slice of the header, three other sources hold one collection each, and every source accepts only some filters.
The rewriting must be *equivalent* to the query: a maximally contained rewriting may miss answers, and the product promises that it never does so silently.
The peers show the cost of getting this wrong. Trino plans a 30-branch `UNION ALL` view for 0.2 to 0.9 s a statement, and both Trino and postgres_fdw fail a query on `port = 'P03'` when port 7 is down.

## Options

| option | for | against |
|---|---|---|
| Global-as-view: each global table is a union over sources | Rewriting is substitution | Adding a port edits every union. The pruning that the peers miss has to be rediscovered by an optimizer |
| General local-as-view, with the bucket algorithm | A source is one independent declaration | The header and the parties over 30 ports give 900 combinations, each needing a containment test |
| General local-as-view, with MiniCon (Pottinger and Halevy, VLDB Journal 10, 2001) | No containment test; the paper's experiments show it well ahead of bucket and inverse rules | Its gain comes from views that hide a join variable, and ours never do. Its result is a union of conjunctive queries (30 to 900 here), and only maximally contained |
| Inverse rules | Simple | Recomputes joins that sources hold |
| **Local-as-view restricted to trees joined on one key** | One bucket for each atom; equivalence follows from a coverage check at load | Views cannot hide the identity or join two documents |

None of the rejected options was built; the counts above follow from the schema.

## Choice

Every view exports the identity, so MiniCon's condition on hidden variables always holds, and its descriptions degenerate to buckets. What remains of it:
two filters on one item must be covered by one view together (an `Atom`), and atoms with the same bucket merge into one subquery. The plan is a join of unions, linear in the number of sources.
The loader rejects gaps and overlaps, which turns "maximally contained" into "equivalent".
Global-as-view is right one level down, where a wrapper maps a store's own tables to its view: that mapping has one owner and no alternatives.

## Details that were not obvious

- **The negation of a superset is a subset.** `NOT EXISTS (... result = 'FAILED' AND findings LIKE '%x%')` cannot use the pushed part as a filter. It becomes
  "no FAILED item, or else the residual", so only documents with a FAILED item are fetched.
- **Ports cannot filter on `port`.** The filter is implied by the view's selection and is dropped. `port <> 'P03'` and `lower(port) = 'p03'` are evaluated on the 30 constants of the views, and prune like an equality.
- **`(SELECT count(*) ...) > 2` implies an `EXISTS`.** Evaluating the predicate on the aggregate's empty value shows that without a rule for each operator.
- **`date_trunc('month', lodged_at) = ...`** is monotonic in the field, so a binary search with the interpreter finds the exact range. There is no second implementation of the date functions.
- **An item can exist without a header** only in a database that the engine did not load. Plans over embedded sources therefore skip the existence check, and with it the 30 ports.

## The resulting design

1. `FilterNormalizer` pushes negations to the leaves. A comparison of a field with a constant becomes an exact filter on stored values, so `amount > 10000.005` is never rounded.
   An *atom* is a set of filters that one row must satisfy. Whatever is not an atom stays a *residual* expression.
2. `ViewRewriter` answers each atom by the union of the views that cover it and whose selection does not contradict the query. Atoms with the same views share a subquery.
   Unions stay under the intersection, so 30 partitions never multiply out.
3. Each source gets the filters that its capabilities accept. The mediator checks the others on the same rows.
   A source with a required binding only filters ids, unless the query binds it.
