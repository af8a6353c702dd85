# The HTTP description lacked a wave's state

**Found by** an outside check of requests against the promises, at 70ac8b2b.

**How it showed.** A wave was `overruled`, which the description's schema did not allow.

**Cause.** The list of states was written by hand, and no test compared it with the code.

**Fix.** The state is listed.

**Tests.** `OpenApiTest.listsEveryStateThatAnAnswerCanHave`.

**Cost.** None.
