# `cluster restart` could not finish after the manual's certificate renewal

**Id:** `operator/certificate-renewal-blocks-restart`

**Found by** a model tester of the operator's tools.

**How it showed.** After `authority.pem`, `host.pem` and `host.key` were replaced on every machine, as the manual said, `cluster restart` kept waiting. `cluster down` and `cluster start` worked.

**Cause.** Nodes read certificates at startup. The command and the running nodes trusted different authorities, so no peer appeared ready. A restarted node could not have reached its peers either.

**Fix.** The manual gives three steps with a restart after each: trust both authorities, replace the host files, and remove the old authority. The code is unchanged.

**Test.** None in the suite. The steps were run on a plan of three loopback hosts with an OpenSSL authority, with an amendment and a count after each.

**Cost.** A change of authority takes three rolling restarts.
