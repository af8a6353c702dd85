# Metadata that was given as bytes came back as JSON

- **Found by** an outside test of the clients.
- **How it showed.** The bytes `1234567890123456789` came back to the TypeScript client as the number 1234567890123456800. Empty bytes came back as no metadata.
- **Cause.** Nothing recorded how metadata had been given, so the node showed as JSON whatever could be read as that.
- **Fix.** An event has a flag for metadata that was given as `metadata_base64` and would otherwise come back changed. An export and an import keep it, unless the bytes are empty or spell `null`. Guessing in the client was rejected, since the bytes `{"a":1}` and that JSON are the same text.
- **Cost.** The flag takes a bit that only marked events used. Nodes and clients of 0.4.0 ignore it, and a leader of 0.4.0 clears it, so an event that such a node stores behaves as before. `Event` has a sixth component, and keeps its old constructor.
- **Test.** "metadata that is given as bytes comes back as bytes" in `typescript/test/cluster.test.ts`.
