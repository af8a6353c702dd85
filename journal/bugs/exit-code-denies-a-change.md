# An exit code denied a change that had been made

`node undrain` sends two requests. If the registry refused the second, a rebalance, the command exited with 1, though the node took streams again. Scripts take 1 to mean that nothing was changed.

Reading every command showed the same in `settings` with two options, `cluster vouch`, `node confirm-stopped`, `registry replace`, `stream defaults` and each command that starts a wave and then asks how far it is.

Patching each would have left the next command to make the same mistake. So a command's connections note each change that the registry accepts (`Changes`), and the one handler of failures exits with 4 if there was any. A new code 5 for "partly done" was rejected: scripts already treat 4 as "look, or repeat", which is the right thing here too.

`node undrain` has done its job once the drain is taken back, so it warns of a refused rebalance and exits with 0.

The commands that work through many streams keep their documented 1 for "some were left", and name those. Changing that would break scripts, and it denies nothing.

## A reason that was overwritten

When a call ran out of time, it reported its last setback. After a node's refusal the client asks other nodes, whose redirects gave "no leader was reached", and the refusal's reason was lost. The message now begins with the last reason that a node gave. It still names the redirects, since the leader may really have died after its answer.
