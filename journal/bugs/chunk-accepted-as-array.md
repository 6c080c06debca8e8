# A chunk is accepted as an array

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** The chunk `[id, text, field, vector]` got 200 instead of 400, and was stored with its text and field exchanged.

**Cause.** Serde accepts a sequence for a struct.

**Fix.** Only the body itself had been checked. One wrapper of the deserializer now reads every struct, at any depth, only from an object. The same mistake was in `put_chunks`, `boosts`, `fusion` and its `weights`, `highlight`, `facets` and their `ranges`, synonym rules, imported versions and the parts of a restore request. `"rules": [[["a", "b"]]]` and `"highlight": []` are now a 400 too.

**Test.** `test_array_in_place_of_an_object_is_refused`, which failed before.

**Cost.** Not measured. The wrapper adds no pass over the input.
