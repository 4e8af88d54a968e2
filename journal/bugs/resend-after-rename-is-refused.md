# A committed amendment that is resent after a rename reads as aborted

Fixed.

**Found by** a model tester of `cluster apply`.

**How it showed.** A client loses the response to an amendment, the operator renames or drops its field, and the client resends. It got 409 `aborted`, "committed with a different body", although the write had taken effect.

**Cause.** A body that is invalid, or has another hash, was assumed not to be the committed one. Both depend on the definition.

**Fix.** `ResendCheck` parses the body again under the definition of the commit. It also finds an `amendment_id` that follows the invalid field. A body too large to keep gets 429, which says nothing about other attempts.

**Test.** `DefinitionTest.returnsTheFirstResultOfAnAmendmentThatIsResentAfterARename`.
