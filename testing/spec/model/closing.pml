/* A deletion for good that relies on where the stream ends. It is asked for in the last settled epoch, and any other
 * change of the record, such as a successor's, shuts it out by taking the next one: see `plan`. */

inline askToDelete(b, n) {
  deletion.asked = true; deletion.by = n; deletion.witnessed = heartbeatsCommit(n);
  deletion.position = positionOf(last(ballot[b].log));
  printf("> %c asks to delete at position %d under ballot %d\n", name(n), deletion.position, b)
}

inline forgetDeletion() { deletion.asked = false; deletion.by = 0; deletion.witnessed = false; deletion.position = 0 }

inline delete() {
  quorum[epoch + 1] = quorum[epoch]; epoch++; deletion.landed = true;
  printf("> the registry deletes: epoch %d\n", epoch)
}
