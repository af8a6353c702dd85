"""Reads PROMISES.md: each promise, and the project's tests that it names as its judges."""
import collections, glob, os, re
from cluster import HERE

Promise = collections.namedtuple("Promise", "text tests")
TOP = os.path.normpath(f"{HERE}/../../..")


def read_promises():
    with open(f"{os.path.dirname(HERE)}/PROMISES.md") as file:
        lines = re.findall(r"^(\d+)\. (.*)", file.read(), re.M)
    return {int(number): Promise(text, re.findall(r"`(.+?)`", tests)) for number, line in lines for text, _, tests in [line.replace("*", "").partition(" Tests: ")]}


def with_existing_tests(promises):
    missing = missing_tests(promises)
    return {number: Promise(text, [test for test in tests if test not in missing]) for number, (text, tests) in promises.items()}


def missing_tests(promises):
    """The named tests that the source tree does not have. A name is `Class`, `Class.method`, or a TypeScript file and words of a test's title."""
    files = collections.defaultdict(list)
    for pattern in ("*/src/test/**/*Test.java", "*/*/src/test/**/*Test.java", "typescript/test/*.test.ts"):
        for name in glob.glob(pattern, root_dir=TOP, recursive=True):
            files[os.path.basename(name).removesuffix(".java")].append(f"{TOP}/{name}")

    def exists(test):
        file, _, part = test.partition(": " if ".ts: " in test else ".")
        return any(not part or (part if file.endswith(".ts") else f" {part}(") in open(name).read() for name in files[file])
    return sorted({test for promise in promises.values() for test in promise.tests if not exists(test)})
