# A target that had just been given up was chosen again

**What.** A node tells the registry which targets to pass over, and collected that list from its shards once a heartbeat. A pass
over a wave that began between giving a target up and the next heartbeat asked with the old list, got the same slow node, and
spent minutes on it again. Nothing was lost but time.

**How found.** `BadTargetsTest` failed after an unrelated change in when storage flushes had moved the abort into that gap.

**Fix.** The list is also collected just before each pass.

**What it taught.** A scenario with one seed checks one interleaving; it had passed by luck.
