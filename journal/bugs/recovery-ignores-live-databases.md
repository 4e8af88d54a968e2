# A recovery ignored the amendments in live databases

Fixed.

**How it showed.** A model tester amended a live source after a backup, deleted the commit log and ran `docfed recover`.

| Case | Result |
|---|---|
| An amendment also changed an embedded source | "The sources agree", and an order that was `PAID` without its payment |
| An amendment changed only the live source | It read `aborted`, and its resend overwrote the owner's later change |
| Acknowledged amendments were still prepared | They were rolled back, or without a backup kept their locks. No report named them |
| Documents had moved between a live and a managed partition | Each node waited for the other, permanently |
| A source was added after the backup, and all databases were live | It was missing from the answers, without a doubt in the report |

**Cause.** The survey skipped live sources, whose databases recorded nothing that it could compare. The [ledger](../live-divergence.md) later made such a source `diverged`, but it forgets an attempt after 10 s, and has no amendment ids.

**Fix.** A live database [keeps a record of each amendment](../recovery-from-databases.md#live-sources).

**Test.** `LiveLogLossTest`, which has all five cases, and `LiveAgreementCheckTest`.
