# Previews, histories and uploads were not metered

`access/preview-large-items-heap`, `access/history-slow-readers-heap`, `access/history-ignores-cancellation`

**Found by** a model tester of the access area. Slow uploads and temporary disk space were leads.

**How it showed.** Six previews of the drop of 4,000 items of 50,000 characters, or 400 slow readers of a history of 100,000 items, made a mediator with 1 GiB exit. A history kept running after its client had left.

**Cause.** `ChangeReport` kept 10,000 rows of any size and had no meter. A large body took one of two permits before it had arrived, and a preview kept it until its client had read the answer. No code checked `MAX_BODY_BYTES`.

**Fix.** Windows end at 256 KiB, and rows, sorts and work are reported to the request's meter. A preview is spooled, and sent after its permit is released. `LargeBodyInput` reserves what the parser holds, enforces the size limit, and waits for the client without a permit. Stored items that an update edits are reserved too, also if it is [forwarded](forwarded-amendment-memory.md). Temporary files share 4 GiB.

**Test.** `AmendmentResourcesTest`. No test of the suite covers cancellation, the 1 GiB limit or the disk budget.

**Cost.** A request that does not fit the budget is refused. A preview times out after 10 minutes, and a history after 30 seconds. Speed was not measured.
