# A reboot copies nothing

## The problem

In a user's trial a node was away for 90 s. Repair went on taking its streams for nearly three minutes after its return.

The registry had stopped listing the repair at once. But each loop queues up to 4,096 streams of a job, and `cancelWaiting` found a job's queues by the
cap that applies to them. No cap applies to a repair, so none was cancelled. And if a second node is still down, the job stays listed, so that was not enough.

| option | why or why not |
|---|---|
| The registry refuses a repair's plan once the stream needs none | It is exact. But a plan does not say that it is a repair, so it needs a new logged form, and each refusal still costs a step. Not built. |
| **A node begins its repair job afresh when its view shows that a node has returned** | No rule or message changes, so it works before `cluster finalize`. It is up to a second late. Taken. |

Moves that have begun finish. The pacer begins no repair while 32 copies of a loop wait, so with long histories those are few.
A node that was cut off but never down changes no view. Its repairs are called off only when the job ends.

## Maintenance

`node maintenance NAME --for 30m` stores one time in the node's row, and the node is not overdue until then. It always ends by itself, and lasts a day at most,
since a forgotten one would leave streams on two copies for good.

- **It does not excuse a node from a quorum that has lost another member.** Repair needs every member that stays, so at factor 5 one node's maintenance
  would otherwise have stopped the repair of another's.
- **The node learns of it as a job** in its heartbeat's answer. It then sheds leads as a slow node does, and tells peers that it is busy, so that none hands back.
  Calling it slow would have cut the pace at which it catches up. The registry is told its true fitness, or `/readyz` would fail until the maintenance ended.
- **It is a last resort for moves**, like a disk that is 80% full. Barring it outright would stop new streams in a cluster of three.

`RebootTest` has the stories. One seed in seven of the simulator sets and ends maintenance at random during its storms.
