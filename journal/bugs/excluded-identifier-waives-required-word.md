# An excluded identifier waived required words

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** `refund -"order 123456"` with `and` found "invoice 123456 is paid".

**Cause.** An unscored pattern has the document frequency 0, so it counted as a rare identifier.

**Fix.** Only scored patterns are identifiers.

**Tests.** `test_excluded_identifier_waives_no_required_word` in `tests/test_hit_rules.py`.

**Cost.** None measured.
