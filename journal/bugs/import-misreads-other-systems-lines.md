# An import marked binary data as JSON, and blamed a zone that was there

**Found by** an outside test of imports, at 70ac8b2b.

**How it showed.** A line with `"data": null` beside `data_base64`, as a table's export has, gave an event that was marked as JSON. And every time that could not be parsed, even 29 February 2023 in UTC, was said to need its zone.

**Cause.** `null` is a legal value of `data`, so `EventLine` always took it as present. `Times` had one message for every failure.

**Fix.** Beside bytes, a null counts only if the bytes parse to null. `Times` speaks of the zone only if the text is a whole local time. Otherwise it gives the field that is impossible, or the place from which it cannot read.

**A failed attempt.** The first fix compared the bytes with the word, less white space. The random round trip in `EventLineTest` failed, since the parser takes more than that. It now asks the function that the export uses.

**Tests.** `ExportImportTest.aNullBesideTheBytesMarksThemAsJsonOnlyIfTheySayNull` and `aBadLineIsNamed`.

**Cost.** Such a line gives another event than at 70ac8b2b, so repeating an import that that release made of it names the stream as having other events.
