# One ticket lifted the refusal of `-status:open`

**Found by** a model that ran the known leads, and wrote none of the code.

**How it showed.** `spam -status:open` deleted the tickets whose metadata had that status, once any ticket quoted `status:open` or had a text field `status`.

**Cause.** The guard asked only whether the condition could match some text.

**Fix.** It first refuses a name that is a metadata key of the tenant. A document that has the key in another letter case, or gets it after the guard, is undecided.

**Test.** `test_exclusion_never_deletes_what_it_describes`.

**Cost.** One more search for each negated name. A name that is both a text field and a metadata key cannot be negated in a deletion's text.
