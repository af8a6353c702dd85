# Retention for a prefix

**The problem.** Limits were set stream by stream. For 38 million streams that takes an estimated 83 minutes, and an application had to set them on every stream that it created.
The aim was one change for a prefix, for existing and future streams.

## New streams

The registry creates every stream, so it can give the first record its limits. From then on they are ordinary limits, and no rule of the nodes changes. With no default, a creation writes the bytes that it always did, so old logs replay as before.

The condition over HTTP is the version of the whole table. A version for each prefix would go back to "none" after a removal, and a delayed request could then set the default again.

One thing was easy to miss. A deletion keeps a stream's limits by proposing those that it has read, and for a stream that did not exist it had read none. So it created the stream and lifted its default at once.
The simulator's check of P8 reports that as a change that nobody asked for (`RetentionDefaultTest`). The first fix had the client create such a stream first, which left the client of fc342921 wrong.
Now the leader answers a proposal of no limits, for a first epoch that has some, with a new epoch that changes nothing. A deletion is then done, and a client that did mean to lift the limits asks again.

## Existing streams

Only the last option was built.

| option | why not |
|---|---|
| The registry rewrites the records | A registry write fences nobody, and an idle stream never hears of it, so its space would not be freed. A looser limit must also write down what the old one took, which only the leader knows. |
| Leaders take the rules from the cluster's view | It needs no write for each stream, and is the only way to be quick. But P8 then rests on the version of a view and not on the epoch that every message carries, and lifting a rule has the same problem as above. |
| One node rolls a rule out, with ordinary conditional changes | It is safe if each page of epochs is read before the rule is checked again. But it is no quicker than a script. It would also overwrite a limit that was set on one stream after the rule, since the registry cannot tell "set these same limits" from a truncation. |
| **Each node rolls it out for the streams that it leads** | It asks its own loops for the ordinary change, so no rule of replication is new, and the work divides by the number of nodes. |

Three things make that safe.

- **The registry judges each change.** It is a kind of its own, which is refused unless the stream is still owed those very limits. Otherwise one that was on its way when a mistaken rule was replaced would have counted as the stream's own, later choice.
- **A row notes the rollout during which its limits were set.** Without that, a second pass would undo what a user set after the first. Rows that no rollout has touched have the bytes that they had.
  The first form noted only limits that differed, so `stream keep --everything`, the very command for saving a stream, was answered and then undone. A request now says whether it sets limits or only truncates.
  Such a call also succeeds only by its own write, and no longer because a move has raised the epoch. The client of fc342921 cannot say, so it counts as setting them.
  That client reports success as soon as it is shown a later epoch that stands as wanted, so at first it could race with a move and succeed with no write. The leader now writes the present limits again before it gives such an answer.
  A refusal would have failed calls that used to work, since a node does not know whether a rollout is under way. The price is that a late copy of that client's request also exempts the stream, which deletes nothing.
- **The registry finds the end by itself.** A stream that needs nothing more never will again, so one cursor goes through the prefix and waits at each stream that does. Reports from nodes would have missed a stream that moved onto a node which had finished.

The cursor checks 8,192 rows at each tick, or 41,000 a second. So 38 million streams cannot be reported done in under 16 minutes.

Three nodes and the registry, on three cores together, changed 60,000 streams at factor 1 in 22.1, 18.6 and 18.2 s. That is about 1,000 a second for each node. It was not timed at full size, nor was its cost to appends.
