# A collection with a removed alias's name acknowledged writes without storing them

**Found by** a model that checked histories, and wrote none of the code.

**How it showed.** A keyed batch was loaded through an alias, and again into a new collection that had taken its name. The second load was a 200 and stored nothing.

**Cause.** The removal counts as a move, and [the lookups](retry-after-alias-move-denies-write.md) followed the name's moves although it was no longer an alias.

**Fix.** Only a write through an alias makes them.

**Test.** `test_collection_with_the_name_of_a_removed_alias_does_not_inherit_its_keys`. **Cost.** None.

**Independent test.** A model that wrote none of the fix repeated the case, and the collection stored all 100 lines.
