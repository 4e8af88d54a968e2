# A database view's conversion error showed the stored value

`postgres/view-cast-error-quotes-value`. Found by a model tester of the PostgreSQL area.

**How it showed.** A read-only source mapped a view that casts a text column. A query that filtered on it got `invalid input syntax for type bigint: "NL91ABNA0417164300"`, from another document.

**Cause.** The server's detail was dropped, but errors of class 22 quote the value in their primary message.

**Fix.** Outside a write, class 22 is a `StoredValueException`: the node logs the message, and the client gets only the SQLSTATE. The MongoDB store already passes on only an error's code.

**Test.** `ViewErrorTest`.
