"""The waits that promises 28 to 30 allow, which are those of the table "What must wait" in the guarantees of 0.3.0. No other may be added.

An episode records a wait with what it had done to the stream or to the registry, and must then show that the wait ends with its fault.
"""
from typing import NamedTuple

ABSENCE_SECONDS = 10  # after which the others have recorded that they need not ask a member
WAIT_ENDS_SECONDS = 10  # allowed once the registry is back


class Circumstances(NamedTuple):
    factor: int | None = None  # of the stream that waits, or None if the registry does
    member_dead: bool = False
    rebooted_after_seconds: float | None = None  # how long after that death another member's machine rebooted
    all_were_down: bool = False
    owner_restarted: bool = False
    witnesses_in_reach: bool = True
    registry_in_reach: bool = True
    retention_changing: bool = False
    member_was_away_seconds: float = 0


def is_forced(c):
    """In the table's order. No episode yet waits for its last two rows, or for a copy's dead target."""
    return ((c.member_dead and c.rebooted_after_seconds is not None and c.rebooted_after_seconds <= ABSENCE_SECONDS)
            or (c.factor is None and c.member_dead and c.all_were_down)
            or (c.factor == 1 and not c.witnesses_in_reach and (c.owner_restarted or not c.registry_in_reach))
            or (c.retention_changing and not c.registry_in_reach)
            or (c.member_dead and c.member_was_away_seconds > ABSENCE_SECONDS and not c.registry_in_reach))
