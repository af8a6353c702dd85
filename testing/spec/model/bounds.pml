/* What a run may do. Each line of ../runs overrides some of these. */

/* Sets of nodes are bit masks, written as sums: Q0=A+B+C. */
#define A 1
#define B 2
#define C 4
#define D 8
#define E 16

#ifndef Q0                /* the first quorum */
#define Q0 A+B+C
#endif
#ifndef Q1                /* the target of a move, if any */
#define Q1 0
#endif
#ifndef Q2                /* the target of a second move, if any */
#define Q2 0
#endif
#ifndef BALLOTS           /* at most 4, counting the one that START gives */
#define BALLOTS 3
#endif
#ifndef EVENTS
#define EVENTS 1
#endif
#ifndef LEADERS           /* who may start a ballot */
#define LEADERS ALL
#endif

#define EMPTY 0           /* no node has heard of the stream */
#define SITTING 1         /* A leads a plain ballot, and the whole quorum holds its mark */
#define JOINED 2          /* A leads a joint ballot for the first move, and every node holds its mark */
#ifndef START
#define START EMPTY
#endif

#ifndef ROLLBACK          /* the one node that may come back with an old disk, once */
#define ROLLBACK 0
#endif
#ifndef ALSO_OLD          /* a second such node, which shuns nobody; only for runs with no move */
#define ALSO_OLD 0
#endif
#ifndef RESTARTS          /* how many restarts, clean or not, keep the disk */
#define RESTARTS 0
#endif
#ifndef RESTARTING        /* whose */
#define RESTARTING ROLLBACK
#endif
#ifndef WITNESSES         /* the ROLLBACK node's witnesses keep their disks; without this, what they knew is lost too */
#define WITNESSES 0
#endif
#ifndef SAME_MACHINE      /* a crash may leave the machine's memory, which then proves the disk */
#define SAME_MACHINE 0
#endif
#ifndef VOUCH             /* the operator may vouch for every running node, while no disk has been restored; without ABSENT, as before cluster version 4 */
#define VOUCH 0
#endif
#ifndef ABSENT            /* the members that a vouch lets the registry exclude, after the move, if any; not with Q2 or CLOSING */
#define ABSENT 0
#endif
#ifndef FALSE_VOUCH       /* with ABSENT, the operator may vouch for a restored disk too */
#define FALSE_VOUCH 0
#endif
#ifndef CLOSED_BALLOTS    /* with ABSENT, a leader may close the stream before the exclusion */
#define CLOSED_BALLOTS 0
#endif
#ifndef REGROW            /* the target of a move after the exclusion; not with Q1 */
#define REGROW 0
#endif
#ifndef SHUN              /* the peer that the ROLLBACK node may shun, and deal with again */
#define SHUN 0
#endif
#ifndef RETIRE            /* the node that the operator may retire, though it goes on running */
#define RETIRE 0
#endif

#ifndef CLOSING           /* after the move, if any, a leader may ask for a conditional deletion; not with Q2 */
#define CLOSING 0
#endif

#ifndef REBUILD           /* the registry may be lost and rebuilt from the disks, once */
#define REBUILD 0
#endif
#ifndef MISSING           /* with REBUILD, the nodes whose disks it must do without */
#define MISSING 0
#endif

#ifndef PAST_EPOCHS       /* a node that knows of a later epoch may still follow a joint ballot, which the code never does */
#define PAST_EPOCHS 1
#endif

#ifndef EXPIRY            /* a leader may find an event expired, and hide it */
#define EXPIRY 0
#endif

#ifndef ROWS              /* a follower may also take an entry as a row does, without comparing logs */
#define ROWS 0
#endif

#ifndef SLOW_FLUSH        /* a leader's own flush is a step of its own, so a crash loses entries that it has sent */
#define SLOW_FLUSH 0
#endif
#ifndef SLOW_REPORTS      /* other steps come between a peer's report and the comparison with it */
#define SLOW_REPORTS 0
#endif
#ifndef LOCAL_READS       /* replicas keep a commit point and serve reads below it */
#define LOCAL_READS 0
#endif
#ifndef BREAK             /* the rule to weaken: see rules.pml */
#define BREAK NOTHING
#endif

#define ALL ((Q0) | (Q1) | (Q2) | (REGROW))
#if ALL >= E
#define N 5
#elif ALL >= D
#define N 4
#elif ALL >= C
#define N 3
#else
#define N 2
#endif
#define OLD (((ROLLBACK) >= B) + ((ROLLBACK) >= C) + ((ROLLBACK) >= D) + ((ROLLBACK) >= E))
#define SECOND (((ALSO_OLD) >= B) + ((ALSO_OLD) >= C) + ((ALSO_OLD) >= D) + ((ALSO_OLD) >= E))
#if Q2
#define LAST_EPOCH 5
#elif REGROW
#define LAST_EPOCH 4
#elif (ABSENT) && (Q1)
#define LAST_EPOCH 4
#elif ABSENT
#define LAST_EPOCH 2
#elif Q1
#define LAST_EPOCH (3 + CLOSING)
#else
#define LAST_EPOCH (1 + CLOSING)
#endif
#define LOG (BALLOTS + EVENTS)
