# `import` chose the JSON layout, and the text key of comments, from one example

**Found by:** models that tested the clients and commands, and wrote none of the code.

**Symptom.** If the first ticket had no text, the comments were stored instead of the tickets. A malformed first line,
or objects on one line, gave no row. A comment with `plain_body: null` was missing from the text.

**Cause.** Only the first value was examined, and one key served all comments of a row.

**Fix.** A value is a wrapper only if the later values are too; a mixture stops the import. A malformed first value
before a complete line means JSON Lines. Each comment has its own key.

**Test.** `first_json_value_does_not_decide_the_layout`, `each_comment_has_its_own_text_key`.

**Cost.** A file of several wrapper pages is read once more.

**Independent test.** A model that did not write the fix tried wrappers with empty pages, truncated ends and several
arrays. It found that [the first element selected the array](import-selects-array-by-first-element.md).
