# Expired events were shown from above damaged history

**What.** Where events expire is found by halving the range. A probe that met damage ended the search at what was known so far, and a read of intact events above the damage showed them, however old.

**How found.** Two of 13,000 seeds, run by two people after unrelated changes had shifted their timing. 100,000 earlier seeds had passed.

**Fix.** Every page and delivery is held against the age limit as of its request's arrival. What is found to have expired moves the first kept position, and the request begins again.
The first scenario for it passed without the fix, because its damage lay where no probe went.

**What it taught.** "May be incomplete" was written in the search's own comment, and its caller took the result as exact.
