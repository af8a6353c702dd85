# Binary metadata came back altered over HTTP

**What.** The bytes `00000031`, `3100` and `3120` were all read as `"metadata": 1`.

**Cause.** All metadata was tried as JSON, by a parser that detects UTF-16 and UTF-32 and drops white space.

**Fix.** Metadata is shown as JSON only if that gives the very same bytes, and otherwise in base 64.

**Test.** `EventJsonTest.metadataThatOnlyLooksLikeJsonKeepsItsBytes`.

**Cost.** JSON metadata that another API wrote with white space now comes back as `metadata_base64`.
