import collections
Failure = collections.namedtuple("Failure", "promise episode what time entries")
class Situation:
    def __init__(self, verdict): pass
def issue_of(failure, situation): return None
