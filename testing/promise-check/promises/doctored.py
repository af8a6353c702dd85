"""Shows that each check can fail: a small true record passes, and each lie that is put into it breaks the promise that it should."""
from checks import PLACE_IS_GONE, Verdict

FORCED = {"reboot": (28, {"factor": 3, "member_dead": True, "rebooted_after_seconds": 10}), "outage": (30, {"member_dead": True, "all_were_down": True}),
          "no witness": (28, {"factor": 1, "owner_restarted": True, "witnesses_in_reach": False}), "alone": (29, {"factor": 1, "witnesses_in_reach": False, "registry_in_reach": False}),
          "changing": (29, {"factor": 3, "retention_changing": True, "registry_in_reach": False}),
          "away": (29, {"factor": 3, "member_dead": True, "member_was_away_seconds": 10.1, "registry_in_reach": False})}


def true_record():
    def op(kind, t0, **fields):
        return {"t": kind, "s": "wave0/x", "via": "n1", "t0": t0, "t1": t0 + 0.1, "r": "ok"} | fields

    def events(*positions):
        return [[p, {0: 64, 1: 128, 2: 129, 3: 192, 4: 448}[p], 1000 + p] for p in positions]

    def read(t0, start, positions, back=False):
        return op("read", t0, limit=9, back=back, ev=events(*positions)) | {"from": start}

    def append(t0, a, n=1, exp=None, **fields):
        return op("append", t0, a=a, n=n, exp=exp, **fields)
    def of(stream, entry):
        return entry | {"s": stream}

    def kept(t0, kind, epoch, count, first, end, **fields):
        return op("change", t0, op=kind, exp=None, first=first, next=end, epoch=epoch, age=0, count=count) | fields

    def wait(promise, **circumstances):
        return {"t": "wait", "promise": promise, "text": "it waited", "circumstances": circumstances, "t0": 1}
    wider = {
        "head": op("change", 6, op="head", exp=None, first=0, next=4), "heads": {"t": "heads", "via": "n1", "t0": 6, "t1": 6.1, "r": "ok", "ordered": True},
        "since": read(6, None, (2, 3)) | {"time": 1002}, "until": read(6, None, (1, 0), True) | {"time": 1001}, "at": op("at", 6, time=1002, start=2),
        "listing": {"t": "list", "prefix": "wave0/", "t0": 6, "t1": 6.1, "names": ["wave0/x"]}, "late listing": {"t": "list", "prefix": "wave0/", "t0": 203, "t1": 204, "names": []},
        "backup": op("saved", 6, via="backup", ev=events(0, 1, 2, 3), first=0, next=4, age=0, count=0, rev=-1, m=None, read=7), "export": op("saved", 9, via="export", ev=events(1, 2, 3)),
        "in a set": op("tail", 6, t1=7, opened=6.1, r="closed", set=True, slow=True, got=[[6.2, events(2, 3)]]) | {"from": 2},
        "told": op("tail", 6, t1=20, opened=6.1, r="closed", set=True, slow=False, got=[[6.2, events(3)], [10.1, events(4)]], told=[[8.2, 1]]) | {"from": 3},
        "skipping": op("tail", 9, t1=9.5, via="java", opened=9.1, start=1, r="closed", got=[[9.2, events(1, 2, 3)]]) | {"from": 0},
        "default": {"t": "defaults", "via": "n1", "t0": 1, "t1": 1.1, "r": "ok", "prefix": "xdfl/", "amount": [0, 3], "exp": 0, "version": 1},
        "rival default": {"t": "defaults", "via": "n1", "t0": 1, "t1": 1.1, "r": "wrong_version", "prefix": "xdfl/", "amount": [0, 4], "exp": 0, "version": 1},
        "defaults": {"t": "defaults", "via": "n1", "t0": 2, "t1": 2.1, "r": "ok", "all": {"xdfl/": [0, 3]}, "version": 1},
        "born": of("xdfl/1", append(3, 1, first=0, next=1)), "its limits": of("xdfl/1", kept(4, "get", 1, 3, 0, 1)),
        "l1": of("xlim/1", append(1, 1, first=0, next=1)), "l2": of("xlim/1", append(2, 2, 2, first=1, next=3)),
        "limit": of("xlim/1", kept(3, "limit", 2, 2, 1, 3, amount=[0, 2, 0]) | {"in": 1}), "rival limit": of("xlim/1", kept(3, "limit", 2, 2, 1, 3, amount=[0, 9, 0], r="wrong_epoch") | {"in": 1}),
        "limited": of("xlim/1", read(4, 0, (1, 2))), "limits": of("xlim/1", kept(4, "get", 2, 2, 1, 3)),
        "set": of("xlim/1", op("meta", 5, m=1, exp=0, amount=[10, 0, 0], rev=0)), "set again": of("xlim/1", op("meta", 6, m=1, exp=0, amount=[10, 0, 0], rev=0)),
        "metadata": of("xlim/1", op("meta", 7, rev=0, got=1)), "young": of("xlim/1", read(8, 0, (1, 2))), "expired": of("xlim/1", read(14, 0, ())),
        "created": of("xlife/1", append(1, 1, exp="no_stream", first=0, next=1, api="grpc")), "exists": of("xlife/1", read(2, 0, (0,)) | {"api": "grpc"}),
        "emptied": of("xlife/1", op("change", 3, op="delete", amount=None, exp="stream_exists", first=1, next=1)),
        "too late": of("xlife/1", op("change", 3, op="delete", amount=None, exp="stream_exists", r="conflict", next=1)),
        "anew": of("xlife/1", append(4, 2, 2, exp="no_stream", first=1, next=3, api="grpc"))}
    allowed = {
        "recovery": {"t": "recovery", "streams": ["xplain/1"], "t0": 2, "t1": 2.5}, "recovered": of("xplain/1", append(1, 1, first=0, next=1)),
        "beyond the end": of("xplain/1", op("tail", 3, opened=None, r="lost", got=[])) | {"from": 2},
        "left out": {"t": "left out", "stream": "xplain/1", "t0": 1.9, "t1": 2.6, "text": "a wave is done, and left a stream out"},
        "in doubt": of("del/1", append(1, 2, 2, exp=1, r="unknown")), "too early": of("del/1", append(2, 2, 2, exp=1, r="conflict", next=0)),
        "makes room": of("del/1", append(3, 1, first=0, next=1)), "stored late": of("del/1", read(4, 0, (0, 1, 2))),
        "late truncation": of("del/1", op("change", 5, op="truncate", amount=1, exp=None, r="unknown")),
        "not yet": of("del/1", op("change", 10, op="get", amount=None, exp=None, first=0, next=3)), "taken late": of("del/1", read(12, 0, (1, 2)))}
    downtime = {"one down": {"t": "absent", "who": "n2", "t0": 14.1, "t1": 15.2}, "two down": {"t": "absent", "who": "n3", "t0": 14.1, "t1": 15.2},
                "member down": {"t": "absent", "who": "r1", "t0": 3, "t1": 8}, "long expired": of("xlim/1", read(15.3, 0, ())),
                "wrong clock": {"t": "clock", "who": "n1", "seconds": 3600, "t0": 0.1}, "right clock": {"t": "clock", "who": "n1", "seconds": 0, "t0": 0.2},
                "aged backup": of("xlim/1", op("saved", 8, via="backup", ev=events(1, 2), first=1, next=3, age=10, count=0, rev=0, m=1, read=8.5))}
    return wider | allowed | downtime | {name: wait(promise, **circumstances) for name, (promise, circumstances) in FORCED.items()} | {
        "first": append(1, 1, first=0, next=1), "pair": append(2, 2, 2, first=1, next=3), "winner": append(3, 3, exp=3, first=3, next=4),
        "loser": append(3, 4, exp=3, r="conflict", next=4), "refused": append(4, 5, r="refused"), "retry": append(5, 2, 2, first=1, next=3),
        "mixed": append(5, 6, mixed=True, r="invalid"), "read": read(6, 0, (0, 1, 2, 3)), "backward": read(6, None, (3, 2, 1, 0), True),
        "tail": op("tail", 0.5, t1=30, opened=0.6, r="closed", heard=29, got=[[1.1, events(0)], [2.1, events(1, 2)], [3.1, events(3)], [10.1, events(4)]]) | {"from": 0},
        "from end": op("tail", 7, t1=8, opened=7.1, r="closed", start=4, got=[]) | {"from": None},
        "record": op("describe", 7, epoch=2, nodes=["n1"], factor=1, next=[]), "record again": op("describe", 8, epoch=2, nodes=["n1"], factor=1, next=[]),
        "truncate": op("change", 8, op="truncate", amount=1, exp=4, first=1, next=4), "after": read(9, 0, (1, 2, 3)),
        "last": append(10, 7, first=4, next=5, via="java"), "old retry": append(200, 3, exp=3, first=3, next=4),
        "for good": op("change", 201, op="for_good", amount=None, exp=5, first=5, next=5), "gone": read(202, 0, ()) | {"r": "deleted"},
        "window": {"t": "window", "name": "", "promise": 28, "t0": 0, "t1": 20, "changes": [4], "down": [], "streams": ["wave0/x"]},
        "power cut": {"t": "trial", "promise": 2, "t0": 5.5},
        "finding": {"t": "finding", "promise": 41, "held": True, "text": "", "t0": 1}}


def record_with_a_wrong_clock():
    """The machine's time of day is 1,000 s ahead of the record's. The clock of the second append's leader is an hour fast."""
    def op(kind, t0, **fields):
        return {"t": kind, "s": "wave0/x", "via": "n1", "t0": t0, "t1": t0 + 0.1, "r": "ok"} | fields
    record = {"begin": {"t": "begin", "t0": 0, "wall": 1000}, "fast": {"t": "clock", "who": "n1", "seconds": 3600, "t0": 22}, "right": {"t": "clock", "who": "n1", "seconds": 0, "t0": 24},
              "forward": op("at", 27, time=1_025_500, start=1), "backward": op("read", 27, time=1_025_500, limit=1, back=True, ev=[[2, 192, 1_025_050]]) | {"from": None}}
    for position, (sent, error) in enumerate(((21, 0), (23, 3600), (25, 0), (26, 0))):
        record[f"append {position}"] = op("append", sent, a=position + 1, n=1, exp=None, first=position, next=position + 1)
        record[f"read {position}"] = op("read", sent + 0.2, limit=1, back=False, ev=[[position, 64 * (position + 1), 1000 * (1000 + sent + error) + 50]]) | {"from": position}
    return record


def ev(*triples):
    return [[position, key, 1000 + position] for position, key in triples]


LIES = [(1, "read", {"ev": ev((0, 64), (1, 128), (2, 129), (3, 448))}), (3, "first", {"t0": 2.5, "t1": 2.6}), (4, "backward", {"ev": ev((1, 128), (0, 64))}),
        (4, "pair", {"next": 2}), (5, "loser", {"r": "ok", "first": 3}), (5, "winner", {"exp": 2}), (6, "loser", {"next": 3}), (6, "loser", {"next": 1}),
        (6, "loser", {"next": 5}), (7, "last", {"r": "refused"}), (8, "retry", {"first": 5, "next": 7}), (9, "old retry", {"r": "conflict", "next": 5}),
        (10, "mixed", {"r": "ok", "first": 0, "next": 1}), (11, "last", {"first": 3, "next": 4}), (12, "retry", {"t1": 7.5}), (13, "read", {"r": "no_such_stream"}),
        (14, "read", {"ev": ev((0, 64), (2, 129), (3, 192))}), (15, "read", {"ev": ev((0, -1))}), (16, "read", {"ev": ev((0, 64), (1, 128), (2, 129))}),
        (16, "backward", {"ev": []}), (17, "backward", {"ev": ev((3, 192))}), (18, "read", {"ev": [[0, 64, 5]], "limit": 1}),
        (19, "tail", {"got": [[1.1, ev((0, 64))], [3.1, ev((3, 192))]]}), (19, "tail", {"got": [[1.1, ev((0, 64))], [1.2, ev((0, 64))]]}), (20, "from end", {"start": 3}),
        (21, "tail", {"got": [[1.1, ev((0, 64))]]}), (21, "from end", {"t1": 14}), (22, "tail", {"heard": 10.1}), (25, "record again", {"r": "no_such_stream"}),
        (26, "read", {"r": "lost"}), (28, "last", {"t1": 14}), (28, "after", {"r": "refused"}), (34, "read", {"t1": 8.5}), (35, "read", {"r": "other"}),
        (41, "finding", {"held": False}), (43, "record again", {"epoch": 1}), (43, "record again", {"nodes": ["n2"]}),
        (50, "after", {"ev": ev((0, 64), (1, 128), (2, 129), (3, 192))}), (51, "after", {"ev": ev((3, 192))}), (51, "truncate", {"r": "refused"}),
        (52, "truncate", {"exp": 3}), (52, "for good", {"exp": 4, "r": "unknown"}), (53, "gone", {"r": "ok"}), (53, "read", {"r": "deleted"}), (54, "truncate", {"next": 3}),
        (34, "for good", {"resent": [201.5], "t1": 212}), (34, "for good", {"resent": [211.5], "t1": 212}),
        (9, "old retry", {"r": "unknown", "why": PLACE_IS_GONE}), (57, "loser", {"api": "grpc", "next": 3}), (57, "tail", {"api": "grpc", "r": "broken"})]
LIES += [(107, "head", {"next": 3}), (107, "heads", {"ordered": False}), (109, "since", {"ev": ev((3, 192))}), (109, "since", {"ev": ev((1, 128), (2, 129))}), (109, "since", {"ev": []}),
         (109, "until", {"ev": ev((0, 64))}), (109, "until", {"ev": ev((2, 129))}), (109, "at", {"start": 1}), (108, "listing", {"names": []}), (108, "late listing", {"names": ["wave0/x"]}),
         (87, "backup", {"ev": ev((0, 64))}), (87, "backup", {"ev": ev((3, 192))}), (87, "backup", {"count": 5}), (4, "backup", {"t0": 1.5, "ev": ev((0, 64), (1, 128))}), (53, "backup", {"r": "deleted"}),
         (50, "export", {"ev": ev((0, 64), (1, 128), (2, 129), (3, 192))}), (95, "export", {"ev": []}), (104, "in a set", {"got": [[6.2, ev((3, 192))]]}), (106, "in a set", {"from": 1}),
         (138, "skipping", {"start": 0}), (111, "rival default", {"r": "ok"}), (111, "defaults", {"all": {}}), (111, "defaults", {"version": 0}), (111, "default", {"r": "refused"}),
         (110, "its limits", {"count": 0}), (111, "rival limit", {"r": "ok", "count": 9, "epoch": 3}), (50, "limited", {"ev": ev((0, 64), (1, 128), (2, 129))}), (54, "limits", {"count": 0, "epoch": 3}),
         (7, "limits", {"count": 9, "epoch": 3}), (43, "limits", {"epoch": 1}), (134, "set again", {"rev": 1}), (134, "metadata", {"rev": -1}), (134, "metadata", {"got": 2}),
         (51, "young", {"ev": ev((2, 129))}), (51, "expired", {"ev": ev((1, 128), (2, 129))}), (16, "exists", {"r": "no_such_stream"}), (82, "too late", {"r": "ok", "first": 1}),
         (136, "anew", {"exp": "stream_exists"}), (5, "emptied", {"r": "refused"}), (87, "read", {"saved": [87], "ev": ev((0, 64), (1, 128), (2, 129))}),
         (2, "read", {"ev": ev((0, 64), (1, 128), (2, 129))}), (134, "metadata", {"rev": 7}),
         (163, "told", {"told": []}), (163, "told", {"told": [[8.2, 2]]}), (163, "told", {"from": 0, "got": [[9, ev((0, 64))]]}), (164, "retry", {"batch": True, "first": 5, "next": 7})]

# A wrong clock, or several servers that are down at once, excuse no more than they explain.
LIES += [(87, "aged backup", {"ev": []}), (51, "long expired", {"ev": ev((1, 128), (2, 129))})]
CLOCK_LIES = [(18, "right", {"t0": 22.5}), (18, "fast", {"seconds": 1800}), (18, "fast", {"who": "r1"}), (18, "read 3", {"ev": [[3, 256, 4_626_050]]}),
              (109, "forward", {"start": 3}), (109, "backward", {"ev": [[0, 64, 1_021_050]]})]

# Each of these lies just outside something that the check allows.
LIES += [(26, "beyond the end", {"from": 1}), (26, "beyond the end", {"from": None}), (26, "beyond the end", {"t0": 1.5, "t1": 1.9}), (26, "recovery", {"streams": ["xplain/2"]}),
         (26, "beyond the end", {"opened": 3.01, "got": [[3.05, ev((0, 64))]]}), (26, "beyond the end", {"t": "read", "limit": 1, "back": False}),
         (41, "left out", {"stream": "xplain/2"}), (41, "left out", {"t0": 2.5}), (41, "left out", {"t1": 2}),
         (7, "in doubt", {"r": "refused"}), (7, "in doubt", {"r": "other"}), (8, "too early", {"t0": 4.5, "t1": 4.6, "next": 3}),
         (14, "late truncation", {"r": "refused"}), (51, "taken late", {"ev": ev((2, 129))}), (51, "not yet", {"op": "truncate", "amount": 0})]
LIES += [(FORCED[name][0], name, {"circumstances": FORCED[name][1] | change}) for name, change in (
    ("reboot", {"rebooted_after_seconds": 10.1}), ("reboot", {"rebooted_after_seconds": None}), ("reboot", {"member_dead": False}),
    ("outage", {"factor": 3}), ("outage", {"member_dead": False}), ("outage", {"all_were_down": False}),
    ("no witness", {"factor": 3}), ("no witness", {"owner_restarted": False}), ("no witness", {"witnesses_in_reach": True}),
    ("alone", {"factor": 2}), ("alone", {"witnesses_in_reach": True}), ("alone", {"registry_in_reach": True}),
    ("changing", {"retention_changing": False}), ("changing", {"registry_in_reach": True}),
    ("away", {"member_was_away_seconds": 10}), ("away", {"member_dead": False}), ("away", {"registry_in_reach": True}))]


def failures():
    for truth, lies in ((true_record(), LIES), (record_with_a_wrong_clock(), CLOCK_LIES)):
        yield from (f"the true record breaks {promise}: {found[0][1]}" for promise, found in Verdict(truth.values()).broken.items())
        for promise, name, lie in lies:
            found = Verdict((truth | {name: truth[name] | lie}).values()).broken.get(promise)
            print(f"{promise:3}  {'caught: ' + found[0][1] if found else 'MISSED'}")
            if not found:
                yield f"{promise}: {name} {lie} was missed"
