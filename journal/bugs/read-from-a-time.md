# A read from a time gave earlier events, or left later ones out

**Found by** outside tests of the connectors and of the admitted faults. While people posted, a read from a time that lay ahead gave new events, and going backward gave none.
After an import with one early time in the middle, a read left out 50 of 100 later events.

**Cause.** The search gave a position, which stood for "no such event" too, and the read went on from it whatever had come or gone since. It also halved ranges whose times were not sorted.

**Fix.** `TimeLookup` gives the event, or says that there is none. It first asks the leader for a zone map of the times (`TimeIndex`), which bounds how far they fall in each of up to 16 ranges. One rule then serves both directions: an event that is short of the time by more than the fall rules out all that come before it.
Each replica derives the map from its events, and the leader reads what it lacks. So it covers what earlier releases stored, and needs no new message between nodes.

**What failed first.** The leader flagged each event whose time was below an earlier one's, and the search read flagged stretches one by one. That took three patches and was still wrong. It missed flagged events that no probe met, and all that 70ac8b2b had stored.
A flag does not say how far a time fell, so an outside test had every backward read of 400,000 events refused for one that was 1 ms late. The same test found it reading 256 events of 1 MB whole. The flags are gone.

The map's first version kept the ranges of events that a count had taken. Sixteen of those left no room for a new one, and the leader read the same gap until its stack overflowed. `ManyStreamsTest` caught that.

An outside test then found that one bad bit failed every search, and that each search read a long gap for itself. The scan now goes round damage, and one scan serves all.

**Not chosen.** Refusing imports whose times fall would break a documented use, and leave the case of a wrong clock. One fall for the whole stream would turn every search into a scan after one stamp from the future.

**Tests.** `TimeLookupTest`, `TimeRangesTest`, `TimeIndexTest`, and the two cases of `ManyStreamsTest` about times.

**Cost.** A new question and answer in the client protocol, and 20 to 500 bytes at the end of the state of a stream that is long or has been searched. 70ac8b2b ignores those, and a leader of that release is still taken to have sorted times.
Each replica reads an older history once, when it first leads a search, and searches are refused if that outlasts their deadline. Where the only copy was damaged before it was indexed, the events from the first damage to the last are taken to be sorted.
