# The factor of new streams

**The problem.** After the README's wave over `chat/`, the next channel had one copy. Only the whole cluster had a default, and a wave did not touch it.

A default is a row in the registry, and the longest prefix counts, as for retention. The open question was when a wave should set it.

| option | verdict |
|---|---|
| When it starts | It is the simplest, and needs no order among waves. But a mistaken `--all --factor 1` would wipe every prefix's default at once, and cancelling it would leave all new streams with one copy. |
| When it starts, and back when it is cancelled | It must save what it replaced, and the saved state is wrong as soon as waves overlap. |
| **When it ends by itself** | A running wave already creates new streams at its goal, so there is no gap. A cancelled one leaves nothing. |

Waves end in any order, so each default notes the last wave that had been started when it was chosen. A wave's end replaces only what is older than its start.
`FactorDefaultsTest` checks 150 random histories against a model that takes each choice at the moment that it is asked for.

A wave that began at cluster version 3 sets nothing, even if it ends at 4. A member of the release does not read the flag for existing streams only, so the wave's row could not be trusted to have it.

Every wave by prefix now adds a row, and a script may run one for each tenant. So the table takes 10,000, where retention takes 1,000. A wave that would pass that is refused at its start, since its end cannot fail.

The workload runner's waves and those of the fault runs are for existing streams only, so that they do what they did.
