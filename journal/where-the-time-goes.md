# Where the time goes at full size

**The questions.** How far is the main job, at its full size, from the least time that its machines could need? Are they busy, do they wait, or does a tail set the time? What do they wait for?

No smaller cluster answers them. A twentieth has the same load on each node, but a twentieth of the registry's work, and too few machines to have a tail. It serves only as a rehearsal, since today's code has never run on separate machines.
