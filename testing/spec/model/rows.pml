/* Following as a row does. It looks at no log but its own last point, and its answer is one bit, which names nobody that it needs. */

#define rowFits(b, n) \
  (ballot[b].mark && !isJoint(b) && ballot[b].owner != n && has(voters(b), n) && hears(n, b) && disk[n].epoch == epochOf(b) && \
   (disk[n].promise == ballot[b].rank || broken(ROW_IGNORES_PROMISE)) && (!needsOf(n) || broken(ROW_IGNORES_NEEDS)) && \
   last(disk[n].log) / 8 == b && last(ballot[b].log) > last(disk[n].log))

inline followBlind(b, n) {
  for (i : 0 .. LOG - 1) {
    if
    :: i < ballot[b].log.length && ballot[b].log.at[i] == (broken(ROW_IGNORES_POSITION) -> last(ballot[b].log) : last(disk[n].log) + 1) -> shared = i + 1
    :: else
    fi
  };
  add(disk[n].log, ballot[b].log.at[shared - 1]);
  printf("> %c takes entry %d of ballot %d as a row\n", name(n), shared, b);
  if
  :: ballot[b].live && !shuns(ballot[b].owner, bit(n)) -> answer(b, n, 0)
  :: else
  fi
}
