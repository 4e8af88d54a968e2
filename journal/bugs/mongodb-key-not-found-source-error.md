# A restarted MongoDB member with authentication caused SOURCE_ERROR

`clients/mongodb-key-not-found-source-error`

**Found by** a model tester of the clients and connectors area.

**How it showed.** All members of a replica set with a key file were killed, and the only host of the `url` started before the others. All 65 queries with `allow_partial` during 25 s got 502. After the fix all 63 got 200, and complete answers returned with the other members. In 13 minutes of failovers, the tester also saw one amendment of a managed source fail with the same code.

**Cause.** Until it has a majority, the member refuses the driver's signed cluster time with code 211, `KeyNotFound`. `Database` did not list that code as transient.

**Fix.** The code makes the source unreachable.

**Failed attempt.** Code 134, `ReadConcernMajorityNotAvailableYet`, was to be added too. But a read without a deadline, whose `find` always got that code, was still running after ten minutes. The code never reached docfed, so it was left out.

**Test.** `ReplicaSetFaultTest.memberThatIsStartingIsUnreachable`, which failed without the fix.

**Cost.** None.
