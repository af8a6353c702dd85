# Removing the default of `café/` answered 200 and left it

**Found by** an outside test of what Streamlift assumes of its libraries, at 70ac8b2b. A later test saw `prefix=a;` remove the default of `a`.

**How it showed.** curl does not escape a query. The listing of `café/` was empty, and after the removal a new stream kept one of its five events.

**Cause.** Netty's decoder leaves unescaped bytes as Latin-1, and splits at semicolons. The registry reported success for a prefix that had no default.

**Fix.** A query is split at `&` and `=`, and decoded by the same strict function as a path. A `+` is still a space, as the guide says. The registry rejects a removal that removes nothing.

**Tests.** `ApiRequestTest`, and `RetentionDefaultsTest.aRemovalThatRemovesNothingIsRejected`.

**Cost.** A script that removes a default which may not exist must accept "invalid". The rejection applies from the third cluster version.
