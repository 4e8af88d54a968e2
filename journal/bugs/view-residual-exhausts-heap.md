# Concurrent searches with a residual filter made a view node exit

`core/view-residual-exhausts-heap`

**Found by** a model tester of the core area.

**How it showed.** 64 clients ran `SELECT order_id FROM orders WHERE note LIKE '%coffee beans%' LIMIT 50` over 20,000 documents with texts of 10 KB. A view node with a heap of 256 MiB exited with `OutOfMemoryError`, and all 64 searches timed out. For the tester, 400 clients did the same to a heap of 2 GiB.

**Cause.** `SliceSearch` runs the mediator's operators for a condition that the store cannot evaluate. They reserved their id windows and their batches of 4 MiB from an unlimited governor, on up to 1,024 threads. The same held for the views that a mediator keeps.

**Fix.** `OperatorAdmission` gives each such search a governor that reserves from the thread's meter: the query's budget on a mediator's query thread, and otherwise the budget of `SliceVisitor`. A batch is reserved only after it has been read, so the searches on the other threads also need a permit of one of two lanes. A search starts in the light lane. After 100 ms, if others wait, it moves to the heavy lane, or discards its work and waits for that lane without a batch.

**Rejected without a trial.**
- Reservations alone: each waiting thread would hold an unreserved batch.
- One lane: light searches would wait for whole slices of heavy ones.
- Permits for a mediator's query threads: such a thread waits for the bulk lane in the middle of a search, and the holders of that lane may wait for its permit.

**Test.** `ViewMemoryTest` failed without the fix, on the `OutOfMemoryError` in the node's log. `OperatorAdmissionTest` covers the lanes. In the tester's script, all 64 searches now succeed. Fetches and groupings have byte limits for each call and take no permit: 200 concurrent queries of each kind over the long texts did not stop the node of 256 MiB, although the fetches all ended with 429 or 504 on 4 cores.

**Cost.** Each lane has one permit for each 256 MiB of heap, so a node with many cores and a small heap runs fewer of these searches at once. A preempted search repeats about 100 ms of work. Throughput was not measured.
