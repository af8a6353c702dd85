# A zone that lost the registry was relayed late

**Found by** an outside test of partial cuts.

**How it showed.** Twelve nodes of fifteen took up to 10 s to be relayed, and two were declared down.

**Cause.** A node tried one peer at a time, in the order of their ids and with a growing gap. Most were cut off with it.

**Fix.** It tries three at once, and zones take turns (`RelayOrder`). The peers that it saves for its next start are chosen in the same way.

**Test.** `RelayOrderTest`.

**Cost.** While the registry is down, nodes ask three times as many peers in vain.
