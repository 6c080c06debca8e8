# An open search outlived the rotation of its admin key

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** A search waited for a token while the admin key was replaced. It returned a document that was written 15 s after every node had refused that key.

**Cause.** The [check before a read's response](open-request-outlives-revocation.md) covered only stored keys.

**Fix.** It covers admin keys too. The same check withholds the secret of a new API key. A mass deletion or a change of the metadata that was accepted before the rotation still ends.

**Test.** `test_open_search_returns_nothing_after_the_rotation_of_the_admin_key`, which got 200 before. The check of a new key's secret has no test.

**Second fix.** A model that tested this fix found that a dry run of `delete_by_query` had no such check for any key. It now has, and is a case of that test.

**Cost.** One more comparison of hashes for each read with an admin key. It was not measured.

**Independent test.** A model that wrote none of the fix kept a search, a count, a scroll and a dry run open during a rotation, and during a revocation. The dry run returned the id of a later document,
and the others got 401. After the second fix, it was refused in 5 of 5 runs with either key.
