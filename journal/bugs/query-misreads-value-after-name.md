# The `query` syntax misread some values after `name:`

**Found by** a model that tested the clients and deletions, and wrote none of the code.

**How it showed.** `balance: -5` returned a ticket with 5 and the word "balance", and omitted the one with -5. `status:NOT closed` and `balance:(0 TO 5)` returned no hits. `id:>"h"` matched nothing, and its negation everything.

**Cause.** After a space, the sign was a negation. `NOT` and `TO` were taken for values. Only equalities and prefixes tested the document's id.

**Fix.** A negative number after `name: ` is a value, or those words as a phrase. Another negation there, a `NOT` before a further word, and a `TO` after a number or a time are a 400 that shows what to write. A quoted bound of `id` compares ids.

**Tests.** `test_forms_have_their_usual_meaning` and `test_other_operators_are_refused`. Both failed before.

**Cost.** None measured.

**What its tester found.** `balance: 0 TO 5`, `sku:(a TO c)` and `status:NOT -closed` still matched nothing, and are a 400 now.

**What a later tester found.** A range with a quoted bound, as in `name:("alice" TO "mary")`, and a range, list or single quotes after a space, as in `priority: 1..3`, were still read as words. They are a 400 now.
Prose such as `Re: refund, please` or `Re: [refund]` stays words. The new cases of `test_other_operators_are_refused` failed before.

`id:>5` tested only a metadata key `id`, because no filter compared a document's id as a number.

**Later fix.** From cluster version 5 on, such a bound also compares the ids that are decimal numbers, where a document has no such key. A 400 would have broken the searches of those who have one.
An id with an exponent does not count, because `12e4` is more often hexadecimal. `test_numeric_bound_of_ids_is_applied` failed before. Like a quoted bound, it reads the id of every document that lacks the key.
