# The Java client's first set of metadata lifted a limit

A caller got no metadata, another API then limited the stream, and the caller's set that expected "none" was made, and lifted the limit. gRPC already refused that set, by a receipt that the registry keeps when limits are set without metadata. The Java client had a rule of its own, which never asked for the receipt.

Both now share the rule. A conflict needs a revision that the caller can get and then expect, so the Java client's get shows `{}` at the interim revision once limits have been set. The price is that a get is no longer empty then.

Adding a set that takes the limits which its caller saw would also have worked, but programs would have had to change to be safe.

`MetadataTest.norDoesTheJavaClientsFirstSet` failed before the fix.
