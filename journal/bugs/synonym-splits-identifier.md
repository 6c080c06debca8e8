# A synonym of one part of an identifier matched unrelated documents

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** With the rule `support = help`, a search for `support@acme.com` with `"operator": "and"` or the `simple` syntax returned
`support@globex.com` and `I need help`. Counts and scrolls did too. The second release did so only with the `simple` syntax.

**Cause.** `add_synonyms` looked up every word, also inside an identifier. The word's group then stood in for the address, or matched as an optional clause.

**Fix.** An entry neither starts nor ends inside an identifier whose parts must match together. The default search, in which any part matches, is unchanged.

**Test.** `test_synonym_applies_to_a_whole_identifier_and_only_by_default_to_its_parts`.

**Cost.** None.

**Independent test.** A model that wrote none of the fix compared 63 queries, with five sets of options and two analyzers, with an earlier build.
Default searches and entries for whole words were unchanged. With the `simple` syntax, `refund#48213` and `2FA-code` also lose the synonyms of their parts.
