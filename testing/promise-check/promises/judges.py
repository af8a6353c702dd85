"""Reads PROMISES.md: each promise, and the project's tests that it names as its judges."""
import collections, os, re
from cluster import HERE

Promise = collections.namedtuple("Promise", "text tests")


def read_promises():
    with open(f"{os.path.dirname(HERE)}/PROMISES.md") as file:
        lines = re.findall(r"^(\d+)\. (.*)", file.read(), re.M)
    return {int(number): Promise(text, re.findall(r"`(.+?)`", tests)) for number, line in lines for text, _, tests in [line.replace("*", "").partition(" Tests: ")]}
