# Binary metadata came back altered over HTTP

**Found by.** The outside review of `90fe847`.

**What.** The bytes `00000031`, `3100` and `3120` were all read as `"metadata": 1`.

**Cause.** All metadata was tried as JSON, by a parser that detects UTF-16 and UTF-32 and drops white space.

**Fix.** Metadata is shown as JSON only if that gives the very same bytes, and otherwise in base 64.

**Test.** `EventJsonTest.metadataThatOnlyLooksLikeJsonKeepsItsBytes`.

**Cost.** JSON metadata that another API wrote with white space now comes back as `metadata_base64`.

**Two more of the kind.** JSON *data* that another API had written came back over HTTP without its spaces, escapes or byte order mark, and nothing gave the bytes. It now comes with `data_base64` too, which makes those answers larger
(`EventJsonTest.jsonThatIsNotShownByteForByteComesWithItsBytes`). And the native port stored a type that was not UTF-8, which every reader then altered. It is refused (`ClientCodecTest.aTypeThatIsNotUtf8FailsAlone`).
