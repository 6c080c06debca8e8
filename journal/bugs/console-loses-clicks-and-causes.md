# The console lost clicks, and hid the causes of some failures

**Found by** a model that used the console in Chromium, and wrote none of it.

**Symptom.** One click in 20 on a shard did nothing. The map stayed dimmed after its selected node left. Without a majority the Shards
panel was absent without a message. A key outside Latin-1 showed the browser's exception. With credentials, the first steps failed.

**Cause.** Each refresh replaced the buttons, also between the press and the release. The selection was never compared with the node
list, and the error of the collection list had no element.

**Fix.** A refresh updates the buttons in place, and drops the selection of a missing node. Both failures have a message. Over HTTPS,
the first steps pass the key and the CA. The tests later showed that the first collection's name could be inserted while a user typed
another; a focused field is now left alone.

**Test.** The last five tests of `python/tests/test_console.py`, and `test_key_is_sent_only_over_https`, in Chromium.

**Cost.** None was measured; a refresh visits the same elements as before.

**Independent test.** A model that did not write the fix held clicks on shards and a node across refreshes in Chromium, and lost none. It
did not try the error messages.
