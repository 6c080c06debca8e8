# A blank text selects every document only beside a filter, a sort or a total

**Found by** a model that checked histories, and wrote none of the code.

**Why it stays.** It is intended and released: an empty search box with facets or a filter lists the documents, and a blank text alone matches nothing.
Changing either would break programs. The manual lacked the rule, and now has it.
