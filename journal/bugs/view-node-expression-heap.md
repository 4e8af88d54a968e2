# One expression made a view node exit

`access/view-node-expression-heap`

**Found by** a model tester of the access area.

**How it showed.** An analyst filtered on `length(concat_ws('', x, x, ...))` with 1,500 arguments, each a computed text of 1,000,000 characters. The view node exited with `OutOfMemoryError`.

**Cause.** Evaluation reported its memory to a meter without a listener, on view nodes and on the threads that help a mediator with its own views.

**Fix.** `SliceVisitor` runs each slice that no query meters under a meter that reserves from a budget of a quarter of the heap.

**Test.** `SliceVisitorTest`.

**Cost.** One slice's evaluation is refused above an eighth of the heap.
