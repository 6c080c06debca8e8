# Analyzer version 3 lost matches of version 2

**Found by** a model that tested the fixes of deletions and searches, and wrote none of them.

**How it showed.** A plain text with `<param value="jo@example.com"/>` was neither found nor deleted by that address, and `spam
-keep` deleted `spam <data k="keep">`, in collections of version 2 too. A search for an address missed it before `&`. The synonym
`.net` missed `“.NET”` and `Runtime:.NET`.

**Cause.** An attribute of any new element made a text HTML. `&` joined words after `@` too. A leading symbol counted only after a
few characters.

**Fix.** The attributes of elements that are common in XML prove nothing. `&` joins words only before `@`. A leading symbol counts
unless it is attached to the preceding text. No release had version 3 yet.

**Test.** `the_attributes_of_xml_elements_are_text` in `features/deletion_text.rs` of the end-to-end tests, and two tests in
`features/text_matching.rs`.

**Cost.** An HTML fragment that has only such elements is indexed with its markup.

**Independent test.** A model that wrote none of the fix deleted an address in 16 XML fragments and URLs. Both analyzer versions selected the same
ones as b27c869, which also takes elements such as `<label>` for HTML.
