# T108: a renewed certificate that peers refuse was loaded

Found by an independent tester (a model). With a P-521 key, or a key usage without `digitalSignature`, a restarted node could not rejoin.

**Cause.** `Credential` checks a list of rules that is shorter than that of the TLS library.

**Fix.** `HandshakeCheck` runs a peer handshake in memory. A renewal that fails it is ignored. A start only logs the failure, because a single node works with such a certificate.

**Test.** `TlsContextsTest.ignoresARenewedCertificateThatPeersWouldRefuse`.

**Cost.** One handshake for each reload.
