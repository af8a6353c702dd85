# A stream waits for a leader that loses packets (open)

**What.** The outside review dropped up to 30% of the packets that one node received. Requests to streams at factor 3 then took 3 to 4.4 s, though the other two members were sound. All were served or refused in the end.

**Cause.** TCP turns a lost packet into a stall of 200 ms, which doubles with each further loss. Most stalls are shorter than the 600 ms after which peers take a node for down, and the node itself is neither late nor short of disk.
So it keeps the lead, or is handed it back after two seconds without a long stall, and each request may meet a stall on its way there and again on the way to a majority.

**Test.** `LossyNodeIssues`, which is expected to fail, stalls the links to a leader in that way. Its slowest append takes 8 s.

**Why it is open.** No fix has been tried. It needs a judgement of each link's quality over time, where nodes now judge only whether a peer answers. It costs time, and no answer is wrong.
