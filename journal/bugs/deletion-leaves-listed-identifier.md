# A deletion left a phone number or an address in a list

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** A 200 left `202-555-0143/202-555-0199`, `MA 02134 (202) 555-0143` and `al@example.com/jo@example.com`, which the previous
release deleted.

**Cause.** The boundary rules took the neighbor for a suffix, an area code and a part of the address.

**Fix.** A whole number or address beyond a slash is another one, and a postcode does not continue into an American number.

The tester also saw `Manning` delete `man` under `english`. That is the documented matching of words, which `refund` needs to select
`refunds`; no text tells a name from a word. The manual now says so beside deletions.

**Test.** `an_identifier_is_whole_in_a_list_and_after_a_postcode` in `features/deletion_text.rs` of the end-to-end tests.

**Cost.** None is known.

**Independent test.** A model that did not write the fix reran the finder's script, which passes. `202 555 0143/202 555 0199` is still
spared, and `48213` selects `48213/2024-001`. Both are fixed since: a slash separates only two long numbers
(`an_alternative_matches_whole_and_a_slash_separates_only_long_numbers`).
Another model tried further lists with slashes. `1234567` selects `1234567/2024-001`, which counts as two long numbers.
