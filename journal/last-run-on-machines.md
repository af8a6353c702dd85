# The main job of 0.4.0 on separate machines

**The questions.** On hosts that steal time, does [the new pace](noisy-hosts.md) end the wave in 120 s? Does the rest of the job then end, and is a lost machine repaired, with no failed operation?

One machine cannot answer them, since its nodes share one host and one disk. Full size could not be had again, so this is a twentieth, which has the same load on each node.
