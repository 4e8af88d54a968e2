# `cluster status` hid a read-only source's shared id

`operator/status-hides-shared-id`

**Found by** a model developer who followed a lead of earlier model testers and developers.

**How it showed.** Two read-only PostgreSQL partitions shared an id. Queries that met it got 502, and others were answered, but `cluster status` showed only `ready`. A repeated `cluster up` then failed with "node north cannot become ready", although the first had succeeded. An added source with a shared id, managed or read-only, was correctly shown as `recovering`.

**Cause.** A ready source node can report a reason: a pending edit, a shared id, or an unfinished comparison of ids. `cluster status` dropped it, and `cluster up` took every one for a pending edit.

**Fix.** A probe returns readiness and the reason separately. `cluster status` shows both. `cluster up` waits only for a pending edit, and prints any other reason.

**Test.** `TutorialTest.readOnlySourcesWithSharedIdsStayReadyAndNameThem`, which failed without the fix.

**Cost.** In `cluster status --json`, a ready node can have a `detail`.
