# Retention for a prefix

**The problem.** Limits were set stream by stream. For 38 million streams that takes an estimated 83 minutes, and an application had to set them on every stream that it created.
The aim was one change for a prefix, for existing and future streams. **Only the future streams are done.**

## New streams

The registry creates every stream, so it can give the first record its limits. From then on they are ordinary limits, and no rule of the nodes changes. With no default, a creation writes the bytes that it always did, so old logs replay as before.

The condition over HTTP is the version of the whole table. A version for each prefix would go back to "none" after a removal, and a delayed request could then set the default again.

One thing was easy to miss. A deletion keeps a stream's limits by proposing those that it has read, and for a stream that did not exist it had read none. So it created the stream and lifted its default at once.
The simulator's check of P8 reports that as a change that nobody asked for (`RetentionDefaultTest`). The client now has such a stream created first.

## Existing streams

All options were reasoned, and none was built.

| option | why not |
|---|---|
| The registry rewrites the records | A registry write fences nobody, and an idle stream never hears of it, so its space would not be freed. A looser limit must also write down what the old one took, which only the leader knows. |
| Leaders take the rules from the cluster's view | It needs no write for each stream, and is the only way to be quick. But P8 then rests on the version of a view and not on the epoch that every message carries, and lifting a rule has the same problem as above. |
| One node rolls a rule out, with ordinary conditional changes | It is safe if each page of epochs is read before the rule is checked again. But it is no quicker than a script. It would also overwrite a limit that was set on one stream after the rule, since the registry cannot tell "set these same limits" from a truncation. |
| Each node rolls it out for its own streams, in batches, as it does a wave | This looks right. It needs a mark in the registry's row for limits that were set after the rule, a flag on the change that sets it, and a job for the nodes. |
