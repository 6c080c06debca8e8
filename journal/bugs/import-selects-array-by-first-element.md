# `import` selected a wrapper's array by its first element

**Found by:** a model that tested the fixes of the clients and commands, and wrote none of them.

**Symptom.** If the first ticket of `{"tickets": […], "comments": […]}` had no text, the comments were stored instead of
the tickets, with exit status 0.

**Cause.** Only the first element of each array was searched for the columns.

**Fix.** Elements are read until the id and a content column have occurred, so both arrays fit and the import asks for
`--rows-key`. The search still ends after 32 MiB.

**Test.** `first_element_does_not_decide_the_array_of_rows`.

**Cost.** The keys of all elements of the other arrays are parsed; not measured.

**Independent test.** A model that did not write the fix repeated the case, which is refused.
