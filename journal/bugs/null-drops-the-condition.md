# HTTP altered input before acting on it

**Found by.** The outside review of `90fe847`.

**What.** `"expected_position": null` made an append or a truncation unconditional, and JavaScript writes NaN that way. Half a surrogate pair in an event's type was stored as `?`.

**Cause.** Null was read as "not given". Strings were encoded without a check, and the JSON parser takes some ill-formed UTF-8 for characters.

**Fix.** Null is 400 for a condition, for a limit of retention, and for a wave's cap, deadline and nodes. A body and a query must be well-formed UTF-8, and a type, prefix or name must be whole Unicode. The Java client refuses such a type too.

**Tests.** `HttpApiTest.inputThatWouldBeAlteredIsRefused` and `nullDoesNotLiftALimitOfAWave`.

**Cost.** A caller that sent null for "no condition" or "no limit" must leave the field out. A body in UTF-16 is refused. Each body is walked once more.
