# A node loaded a certificate that its peers could not use

**Found by** an outside test of what Streamlift assumes of its libraries, at 70ac8b2b.

**How it showed.** Two nodes loaded Ed25519 certificates. The restart of the third was called safe, and it never became ready.

**Cause.** The files were checked by the JDK, and only as a client's. The servers shake hands with BoringSSL, which takes fewer kinds of key.

**Fix.** A server shakes hands with itself in memory before it takes new files, at its start and at each renewal (`TrialHandshake`).

**Tests.** `TrialHandshakeTest`.

**Cost.** One handshake at each start and renewal.
