# `include_fields` omitted a text that is one string

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** With `["text.text"]`, such a hit had no text, although every other option calls it by that name.

**Cause.** `retain_fields` compared names only for a text with named fields.

**Fix.** It keeps a string for `text.text`.

**Test.** `test_text_that_is_one_string_is_the_field_text`.

**Cost.** None.

**Independent test.** A model that wrote none of the fix tried seven lists of paths on a string and on named fields, with highlights, and found no bug.
