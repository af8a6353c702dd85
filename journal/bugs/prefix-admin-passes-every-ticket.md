# The admin of one prefix kept the operator from making any change

**Found by** an outside test of rights and limits, at 70ac8b2b.

**How it showed.** A token resumed its own wave 200 times a second. An operator who was 150 ms away could neither start a wave nor vouch.

**Cause.** Any change passed every earlier ticket, and the operator needs a round trip to use one. A faster caller could also have pushed the operator's ticket out of the 1,024 that are remembered.

**Fix.** The node names the token in `Ordered`. A token's change passes only that token's tickets, and is remembered apart. It still overrules anyone's earlier change to the same subject.

The first idea was to let the registry tell a token's change by its kind, with no new field. But the operator pauses and cancels waves with the same requests, and those would have stayed open to the attack.

**Tests.** Four cases of `SequencerTest`, `AdminProxyTest.aTicketIsUsedAsItsCallersWhateverItClaims`, and the new model of tickets, where `BREAK=ANY_CHANGE_PASSES` is the old rule.

**Cost.** A later encoding of `Ordered` and a new kind of row, from the third cluster version. A change whose caller gave up can land, within its 5 s, after another token's change to a different subject.
