# Changes of different aliases starved each other

**Found by** a model that tested the fixes of API keys and metadata requests, and wrote none of them.

**How it showed.** With 16 clients on each of three nodes moving their own aliases for 12 s, the nodes finished 5,520, 39 and 38 changes.

**Cause.** As with [synonyms](synonym-changes-starve.md), any change outdated every other planned one.

**Fix.** At cluster version 3, aliases have such buckets too. The same load then gave 4,816, 3,944 and 3,861 changes.

**Test.** `change_is_outdated_only_by_its_own_tenant` also changes aliases.

**Cost.** 8 KiB of metadata state.

**Independent test.** A model that did not write the fix moved 18 aliases through three nodes, which finished 1,049, 918 and 1,056 changes without an error.
