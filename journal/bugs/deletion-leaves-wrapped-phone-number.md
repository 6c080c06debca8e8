# A deletion leaves a phone number with a line break or beside a slash

**Found by** a model that tested the deletions' texts, and wrote none of that code.

**Symptom.** `020 7946 0958` spares a document that has a line break between two of those groups, as in the second release.
`98765 43210` does too, and spares `98765 43210/98765 43211`. It selected both until it [became one number](deletion-splits-phone-number.md).

**Cause.** The only whitespace between a number's groups is the space. `43210/98765` counts as one number, which neither phone number may divide.

**Failed attempt.** Accepting the groups as written with any whitespace found the wrapped number. But `555 0143` then selected a wrapped `(202) 555 0143`, and `98765 43210` two table cells.
The fix that caused the regression stays, because it ended deletions of wrong documents.

**Test.** `known_issue_a_phone_number_may_have_a_line_break` and `known_issue_a_slash_separates_ambiguous_phone_numbers` were expected failures.

[One rule for the text of a deletion](rule-text.md) later ended the remaining cases.
