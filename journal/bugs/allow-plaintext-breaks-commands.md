# Commands could not reach a mediator behind a TLS proxy

`operator/allow-plaintext-breaks-commands`.

**Found by** a model tester of the operator's tools.

**How it showed.** A cluster had TLS between its nodes, and `mediator: {allow_plaintext: true}`. `/health` answered 200, but `cluster status` showed the mediator as down, `cluster restart` and `status --wait` kept waiting, and `docfed sql` failed.

**Cause.** The commands derived the scheme and the trusted certificates from the nodes' `tls` section, while the mediator's own section overrides it. `mediator.tls` had the same mistake, with and without TLS between the nodes.

**Fix.** The mediator and its clients both use `ClusterConfig.resolveServerOptions`. The clients also trust the mediator's own certificate chain.

**Test.** `MediatorTlsTest`. Without the fix, two cases had the wrong scheme, and in the third `cluster up` kept waiting.

**Cost.** None.
