"""Indexes over a record, by which each comparison takes logarithmic time."""
import bisect, itertools

INFINITE = float("inf")


def union(spans):
    merged = []
    for t0, t1 in sorted(spans):
        if merged and t0 <= merged[-1][1]:
            merged[-1][1] = max(merged[-1][1], t1)
        else:
            merged.append([t0, t1])
    return merged


class Spans:
    """Spans of time, which may overlap."""

    def __init__(self, spans):
        merged = union(spans)
        self.starts, self.ends = [t0 for t0, _ in merged], [t1 for _, t1 in merged]
        self.sums = [0, *itertools.accumulate(t1 - t0 for t0, t1 in merged)]

    def meet(self, t0, t1):
        return bisect.bisect_right(self.ends, t0) < bisect.bisect_left(self.starts, t1)

    def within(self, t0, t1):
        """For how long any of them lasted between the two times."""
        first, after = bisect.bisect_right(self.ends, t0), bisect.bisect_left(self.starts, t1)
        if first >= after or t1 <= t0:
            return 0
        return self.sums[after] - self.sums[first] - max(0, t0 - self.starts[first]) - max(0, self.ends[after - 1] - t1)


class Times:
    """The times of a stream's events that have been seen, as runs in which they do not fall."""

    def __init__(self, stamps):
        self.positions = sorted(stamps)
        self.values = [stamps[position] for position in self.positions]
        self.falls = [index for index in range(1, len(self.values)) if self.values[index] < self.values[index - 1]]

    def extremes(self, start, end):
        """The earliest and the latest, from position `start` to before `end`."""
        first, after = bisect.bisect_left(self.positions, start), bisect.bisect_left(self.positions, end)
        if first >= after:
            return INFINITE, -INFINITE
        falls = self.falls[bisect.bisect_right(self.falls, first):bisect.bisect_left(self.falls, after)]
        return min(self.values[index] for index in (first, *falls)), max(self.values[index - 1] for index in (*falls, after))


class Highest:
    """The highest value that anyone had been shown before a time."""

    def __init__(self, points):
        points = sorted(points)
        self.times, self.values = [t for t, _ in points], list(itertools.accumulate((v for _, v in points), max))

    def before(self, time):
        index = bisect.bisect_left(self.times, time)
        return self.values[index - 1] if index else 0

    def first_above(self, value):
        index = bisect.bisect_right(self.values, value)
        return self.times[index] if index < len(self.times) else INFINITE
