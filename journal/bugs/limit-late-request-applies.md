# A request without a key, or with an expired one, applies late

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**How it shows.** By reading: a request that a proxy holds applies when it arrives, and again if its key has expired by then.

**Why it is a limit.** Keys are promised for 10 minutes, and the clients stop retrying by then. A later request, or one without a key, equals a new one byte for byte.
Telling them apart needs keys that are kept forever, or synchronized clocks, on which no guarantee may depend.
