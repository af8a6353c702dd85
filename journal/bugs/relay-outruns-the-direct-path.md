# A relay outran the direct path to a node that had restarted

**How it showed.** `ReturningTailsTest` failed after an unrelated change of timing, with a delivery 2.1 s late. It had passed by luck: before that change, four seeds gave 1.8 to 2.0 s.
In each, the restarted node's 7,500 subscriptions fell to none about six seconds after its start.

**Cause.** The client dials a lost node directly and through a relay at once, and counted on the direct path to win. Over a slow link the relay won. Five seconds later the client went back to the direct path, and all its tails subscribed again together.

**Fix.** A relay that has answered waits until a direct greeting that is on its way is overdue, which is 0.7 s after the dial. It does not wait if the node was last reached through a relay. The test is unchanged.

**What is left.** When a real cut heals, the change of path still reopens all of that node's tails at once. `ClientIssues` shows it.
