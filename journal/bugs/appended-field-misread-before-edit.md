# A mediator misread an appended field that it declared differently

`operator/appended-field-misread-before-edit`

**Found by** a model developer, by reading [the record of definitions](../cluster-definition.md).

**How it showed.** A source node had appended `fee DECIMAL(9,2)`, and the edit had not taken effect. A mediator whose file said `DECIMAL(9,3)` or `DATE`, or had another name at that position, answered queries of the field. An adopted column has values by then, which that mediator would misread.

**Cause.** A subquery names fields by index. The commit log compares two files only for the fields that it has recorded.

**Fix.** A subquery carries a `FieldFingerprint` of the names, types, scales and nullability of the fields that it uses. A node with another one refuses it, and names the remedy. Queries of other fields still work. Calls to view nodes already had such a hash.

**Test.** `DefinitionTest.refusesToReadAnAppendedFieldThatTheSourceDeclaresDifferently`, which failed before the fix.

**Cost.** Up to five bytes for each subquery. The protocol changed, so all nodes must run one release.
