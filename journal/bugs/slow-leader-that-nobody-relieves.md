# A slow leader that no member relieved

**Found by** two runs on separate machines, of 160 and of 20 nodes, whose hosts stole up to two thirds of single machines' time.

**How it showed.** One node became slow, and cut its window to a few requests. Its replicated streams took no append for 30 s in one run, and 48,000 appends failed over 80 s in the other.

**Cause.** It still answered pings, so it was not silent. A slow leader yielded only to a fit member, and its members were busy or demoted. Clients tried those members, whose pre-votes were denied, 12,000 a second. For each the leader resumed its ballot and held a round. That kept it slow and them busy.

**Fix.** A leader that has been slow for 2 s yields to any member that has not been slow in the last 30 s (`SlowSpell`). The first time lets a cluster that becomes slow as a whole say so before anything moves. The second keeps starved nodes from trading streams without end. A slow leader that keeps a stream denies a pre-vote with no round.

The same hosts made silences of 200 ms common. After two false alarms within a minute, a link's longer patience now fades with a half-life of a minute, and not of five seconds.

**Tests.** `SlowNodeTest` has the yield and the trading, and `TakeoverTest` a leader that stalls every 15 s. The denial with no round got its test later.

**Cost.** A real failure within a minute or two of such false alarms is noticed after up to 0.7 s. Clients come round again as soon as before.
