# `{id=48213}` left `{order={id=48213}}` undecided

**Found by** a model that read the history of the tests. The case had been changed to a document with `,n=1` before the last brace, when the boundary rules were rewritten.

**Cause.** A repeated sign always continued a word.

**Fix.** A closing brace or parenthesis does not continue a word that has closed all of its own.

**Test.** The original case is back in `adjacent_markup_neither_continues_nor_supplies_a_sign`.
