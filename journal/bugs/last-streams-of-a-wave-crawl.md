# A wave's last streams crawled on an idle cluster (open)

**Found by** a run at full size. The last 60,000 of 33 million streams took 160 s. They had been placed in two zones while the third was down, and waited for repair to spread them.

**Not reproduced.** Six real nodes with 312,000 streams took 12,000 to factor 3 while a zone was down. Once it had returned, the 8,000 that spanned two zones were spread in 19 s, on six busy cores, and the rate rose until the end. So no timer or floor holds such a repair back at that size.

**Suspected cause.** The registry has no index of the streams that need repair. Each node's pass reads all of its records, 8,192 to a request, so the cluster reads all 38 million to find 60,000. 160 s would be 240,000 records a second, and one of the two members that answer such scans had just restarted with a cold cache.

**What to try.** Time a repair's pass over 38 million records with `bench registry`. If that is the cause, begin each node's pass at the name that its wave had reached when the zone was lost, or keep an index of the records that share a zone.
