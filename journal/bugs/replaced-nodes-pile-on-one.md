# Replaced nodes piled their streams on one new node

Three nodes were added to three, and the old ones drained. One new node then led every stream, and was given every new one.

A row of the slot table has five places. In a small cluster the last two went to the first nodes that joined, in every row, and a leaving node's slot went
to the next in its row. So all slots came to the fourth node, and the sixth was in no row. A larger cluster had the milder form: a drain gave new nodes
no homes until they happened to be in a row.

From cluster version 4, `Heirs` gives each slot to the candidate with the fewest, and the last two places are filled afresh. A new node of the same zone
is preferred, since it also takes the copy that leaves, and so clients find the stream at its home. Repair keeps that home for the same reason.

- Rebalancing at each drain was rejected, since it would change the homes of streams that nobody is moving.
- A node first counted as new until it had half of an even share. Twelve nodes that replaced twelve then had 682 to 2,123 slots each, for a mean of 1,365.
  With three quarters, none has over 1.5 times the mean in the seven cases of `ReplacingNodesTest`.

A node that a rebalance has spared for its hot slots can count as new too. It is then filled to three quarters or more, until the next rebalance.
