# `streamlift append` exited with 0 and stored nothing, if an event began with "-h"

**Found by.** A tester who attacked the clients and connectors.

**How it showed.** `streamlift append chat "-hi there"` printed the help and exited with 0, which means "stored".

**Cause.** The parser took the argument for a cluster of short options that begins with `-h`, and ignores all else once help is asked for.

**Fix.** Short options are not clustered. Such an argument is now an error with exit code 2, like any other that begins with a dash. Put `--` before such events.

**Test.** `MainTest`.

**Cost.** None, since `-h` is the only short option.
