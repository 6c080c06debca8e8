# `件名:返金` did not match a text that has it verbatim

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** In the `simple` syntax, searches found nothing, deletions left the ticket, and such an exclusion did not spare it.

**Cause.** No term covers a colon beside a script without spaces, and the fallback to a phrase applied only before a symbol.

**Fix.** The fallback applies to these scripts too. A clause holds one phrase, and adding another would change the peer messages. So a
value of several terms must occur anywhere, with either its label or all of its terms in the field. That is used only up to 16 terms,
and not for a label that starts with a lowercase ASCII letter, which is taken for a field.

**Test.** `a_label_in_a_script_without_spaces_matches_as_text` in `features/deletion_text.rs` of the end-to-end tests.

**Cost.** Up to 16 more clauses for such a word.

**Independent test.** A model that did not write the fix reran the finder's script, which passes. `name:王小明`, with a label in lower case,
matches only a field. `Name:王小明` also selects a document with its pairs of characters scattered in that field, if another field has it
whole.
