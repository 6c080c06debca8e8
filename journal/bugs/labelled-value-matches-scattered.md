# `Name:王小明` matched scattered characters of its field

**Found by** a model that tested [the fix for such labels](label-in-unspaced-script-never-matches.md), and did not write it.

**Symptom.** It found a document with `王小红和李小明` in `Name`, if another field had `王小明`. `name:王小明` missed that very text.

**Cause.** The form means one of two phrases, but a clause holds one. The earlier fix approximated it by a clause for each pair of characters.

**Fix.** The phrase with the label is a group, as synonyms are, and that group is the clause's alternative. Nodes of version 2 know groups.
The limit of 16 terms and the exception for lowercase labels are gone.

**Test.** `a_labelled_value_is_a_phrase_in_its_field_or_after_its_label` in `features/text_matching.rs` of the end-to-end tests.

**Cost.** A match as text scores as one term, as `Error:timeout` does.

**Independent test.** A model that wrote none of the fix compared searches, exclusions and deletions with labels to an oracle during a rolling upgrade
from b27c869, also while old nodes answered. It found no difference.
