# An Ed25519 HTTPS key failed TLS 1.2 handshakes

**Found by** a check of HTTPS key types, by a model.

**Cause.** TLS 1.2 uses its ECDSA cipher suites for Ed25519. Netty then asks the JDK's key manager for a key of type `EC`, and gets none.

**Fix.** `Ed25519KeyManager` offers the key for every type.

**Test.** `CertificatesTest.completesHttpsHandshake`.

**Cost.** Netty does not cache the key of a custom key manager, so it parses an Ed25519 key in each handshake.
