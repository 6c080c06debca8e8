# A deletion left an identifier after a Thai tone mark

**Found by** a model that tested the fixes of deletions, clients and commands, and wrote none of them.

**Symptom.** `0812345678` left `เบอร์0812345678`, which the previous release deleted. A fuzzer showed it by deleting documents by their own text.

**Cause.** Every mark counted as a letter of a script with spaces, which continues an identifier.

**Fix.** Marks of Thai, Lao, Myanmar and Khmer count as their scripts. The indexed terms are unchanged.

**Test.** `a_tone_mark_does_not_continue_an_identifier`.

**Cost.** None.

**Independent test.** A model that did not write the fix deleted numbers after Thai, Lao, Myanmar and Khmer labels, and addresses and amounts after
Thai ones. It found nothing.
