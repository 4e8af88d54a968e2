# A record that keeps moving between the values of a binding is missed

`clients/http-binding-misses-document`. **Fixed**, by refusing such searches.

**Found by** the model developer of [the fix for value lists](http-value-list-misses-document.md), as what it left open.

**How it shows.** A service lists parcels only by one `status`, or by id. Before each request for a status, its owner gives one parcel the other one. A complete answer to `status IN ('NEW', 'PACKED')` lacks its order.

**Cause.** No response covers both values.

**Attempt.** The lists are read in two rounds, so one update loses nothing.

**Why no fix is possible.** Every list by status equals that of a service that never changes and lacks the parcel, for which the answer is right. Only a request for the parcel's id tells them apart, and no response has that id. If the service holds the headers, nothing else knows it either. A client is therefore wrong for one of the two services, or refuses every search for several values.

If another source holds the headers, docfed could request every id of the federation instead. That is exact, but with the defaults of one id in a request and 100 requests a second, a million documents take almost three hours. It would amount to refusing the search that the binding exists for.

**Test.** The script `http-binding-misses-document`.

## The fix

Several values of a required binding are sent only if the field is declared immutable ([proofs](../read-proofs.md)). `ChangingRecordTest.refusesSeveralValuesOfAMutableRequiredBinding` replaces the script, which showed the bug before the fix.
