# An expired certificate opened new connections

**Found by** an outside test of what Streamlift assumes of its libraries, at 70ac8b2b.

**How it showed.** A client offered the TLS session that it had before its operator's certificate expired. Five connections in a row were given every right.

**Cause.** A resumed handshake does not call the trust manager, and the role was read from the certificate in the session.

**Fix.** `Tls.roleOfPeer` checks the chain against the present authorities and time, on the native port and the registry's. That holds whichever TLS provider is loaded, where turning resumption off would need a switch for each.

**Tests.** `TlsTest.aSessionThatIsResumedDoesNotOutliveItsCertificate`.

**Cost.** A connection that shows a certificate has its chain checked again at its greeting.
