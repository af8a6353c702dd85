# HTTP ignored a deletion's condition, and the first of two keys

**What it was.** Truncation takes `expected_position` in its body and `DELETE` takes it in its query. Given one in its body, `DELETE` never read it, and
destroyed the stream. Separately, an append with `"events"` twice stored only the second list and answered 200. A check from outside found both.

**Why.** Each handler had to remember to refuse what it did not read. The mirror image, a condition in an append's query, had been fixed in that one handler.

**The fix.** A route now declares its parameters and whether it reads a body, and `Routes` refuses everything else before the handler runs. The default is to take
nothing. One test walks the table, and another holds it against the OpenAPI description. Going through the class found three more: `If-Match` on a write,
`limit` on a tail, and a `#` that hid the query behind it.

We did not make `DELETE` honour the body: proxies may drop a `DELETE`'s body, and the condition with it.

Jackson's own detection of duplicate keys was the obvious fix for the second fault, but it also applies inside an event's `data`. That value is opaque, and is copied token by
token, so nothing in it is lost. The same parser also decides whether stored bytes are shown as JSON, so existing events would have turned into base 64. `JsonInput` therefore checks only the objects that it interprets.
