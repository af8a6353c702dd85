/* The expiry position, as one bit: whether some event has expired. Any leader may find so at any time, and no other node's
 * clock need ever agree. Once a reader has been told, no leader may show the event again. */

inline expire(b, n) {
  printf("> %c finds the event expired under ballot %d\n", name(n), b);
  disk[n].expired = true; ballot[b].expires = true; ballot[b].sentWithout = ballot[b].log.length
}

/* A round that carries the bit. The leader's own flush is this step too. */
inline takeExpiry(b, n) {
  submit(b, n);
  printf("> %c stores the expiry of ballot %d, needing set %d\n", name(n), b, needsOf(n));
  disk[n].expired = true;
  if
  :: ballot[b].live && !wasHidden && !shuns(ballot[b].owner, bit(n)) ->
     attested = attested || (WITNESSES && n == OLD && backup == TAKEN && standsAlone(n, b) && !saved.expired && !broken(EXPIRY_UNATTESTED));
     ballot[b].expiryNeeds[n] = (has(ballot[b].expiryAcks, n) -> ballot[b].expiryNeeds[n] & needsOf(n) : needsOf(n));
     ballot[b].expiryAcks = ballot[b].expiryAcks | bit(n);
     set = ballot[b].expiryAcks;
     for (i : 0 .. N - 1) { needed[i] = ballot[b].expiryNeeds[i] };
     carries(b, false, false, false);
     if
     :: (carried || broken(HIDES_UNCOMMITTED)) && ballot[b].commit && has(set, ballot[b].owner) ->
        wasHidden = true; forgetExpiryAcks(b); printf("> ballot %d hides the event\n", b)
     :: else
     fi
  :: else
  fi
}

/* P8: no leader that lacks the bit can confirm a read, and the registry's quorum can elect no such leader. */
inline expiredStaysHidden() {
  if
  :: wasHidden ->
     for (k : 1 .. BALLOTS) {
       if :: ballot[k].commit && !ballot[k].expires -> round(k); carries(k, false, false, false); assert(!carried) :: else fi
     };
     set = 0;
     for (i : 0 .. N - 1) { set = set | (!disk[i].expired) << i; needed[i] = needsAmong(i, quorum[epoch]) };
     members = quorum[epoch]; carriesQuorum(false);
     assert(!carried)
  :: else
  fi
}
