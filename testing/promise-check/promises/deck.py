"""All the episodes, and the one queue from which every lane takes them, longest first."""
import contextlib, fcntl, json, os, random, shutil, time
import episodes
from cluster import HERE
from episodes import CARVE_OUTS, EPISODES, LIGHT, STANDALONE

GROUPS = {"first": list(EPISODES)}
import machines, operating, limits, interfaces, security, ordinary, witnesses, gateways, histories, backups, catalogue, upgrades, waves, crowds, resting, chaos, routine, vouches, positions, erasing, following, tenants, takeovers, rebuilds, floods, administration, retries, buckets, typescript, frames, mirroring, erasure_rules, feed_rules, mirror_rules, mishaps  # each adds its episodes
GROUPS |= {"all": list(EPISODES), "carve_outs": CARVE_OUTS, "loaded": [name for name in EPISODES if name not in STANDALONE],
           "light": [name for name in EPISODES if name in LIGHT], "heavy": [name for name in EPISODES if name in STANDALONE - LIGHT]}

with open(f"{os.path.dirname(HERE)}/seconds.txt") as lines:
    SECONDS = {name: int(seconds.lstrip("~")) for name, seconds in (line.split() for line in lines if not line.startswith("#"))}
TOOLS = {"weed": ["backups_in_a_bucket"], "chromium": ["monitoring", "browsers_and_plain_servers"], "patch": ["upgrade_and_finalize"],
         **dict.fromkeys(("setpriv", "taskset", "curl", "openssl", "ss", "fallocate"), GROUPS["all"])}
UNMEASURED_SECONDS = 60
SHUFFLED_WITHIN_SECONDS = 20


def seconds_of(name):
    return SECONDS.get(name, UNMEASURED_SECONDS)


def select(words):
    """Raises KeyError for a name that is neither an episode's nor a group's."""
    deck = []
    for word in words.split(","):
        names = GROUPS.get(word.lstrip("-")) or [EPISODES[word.lstrip("-")].__name__]
        deck = [name for name in deck if name not in names] if word.startswith("-") else deck + names
    return deck


def missing_tools(deck):
    return [tool for tool, names in TOOLS.items() if set(names) & set(deck) and not shutil.which(tool)]


def longest_first(deck, seed):
    """The seed orders those of about the same length."""
    return sorted(random.Random(f"deck {seed}").sample(deck, len(deck)), key=lambda name: -(seconds_of(name) // SHUFFLED_WITHIN_SECONDS))


class Queue:
    """A file that the lanes' processes share. Each episode is dealt with a number, which says how often it has been dealt before."""

    def __init__(self, directory):
        self.name = f"{directory}/queue.json"

    def fill(self, deck, minutes=None):
        """With `minutes`, the deck is dealt over and over until they have passed."""
        with open(self.name, "w") as file:
            json.dump({"deck": deck, "waiting": deck, "dealt": [], "missed": [], "until": minutes and time.monotonic() + 60 * minutes}, file)

    @contextlib.contextmanager
    def state(self):
        with open(self.name, "r+") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield (state := json.load(file))
            file.seek(0)
            file.truncate()
            json.dump(state, file)

    def take(self, *groups):
        """Returns the name and the number of the first episode that is in any of these groups, or None."""
        with self.state() as state:
            if state["until"]:
                state["waiting"] = [] if time.monotonic() > state["until"] else state["waiting"] or list(state["deck"])
            if name := next((name for name in state["waiting"] if any(name in GROUPS[group] for group in groups)), None):
                state["waiting"].remove(name)
                state["dealt"].append(name)
                return name, state["dealt"].count(name) - 1

    def deal_again(self, name):
        """For an episode whose fault missed its moment. Says whether it will be, which is once."""
        with self.state() as state:
            if first_time := name not in state["missed"]:
                state["missed"].append(name)
                state["waiting"].insert(0, name)
            return first_time

    def expected(self):
        """The episodes that must have been played, each as often as it is named."""
        with self.state() as state:
            names = state["dealt"] + ([] if state["until"] else state["waiting"])
            for name in state["missed"]:
                names.remove(name)
            return names
