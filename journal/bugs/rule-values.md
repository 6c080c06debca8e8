# A client sends its argument, or refuses it

**Cause.** The TypeScript client checked an argument before `toJSON`, only by its own enumerable keys, and only in the top-level `filter`. Query parameters went
through `String`. Object spreads dropped getters before any check saw them. What JSON omits from a filter widens it, and null removes a key in a patch.

**Rule.** `typescript/src/values.ts` converts each body, option and query parameter, and checks the converted value. Whatever JSON would drop or change is a `TypeError`.
An undefined field is absent, except inside a filter and among a deletion's fields.

| Option | Result |
|---|---|
| Accept only plain objects | Rejected: an instance of a class with public fields is an ordinary document |
| Refuse an instance that has a getter, an inherited key, a symbol key or no public field | Chosen. Private fields beside public ones cannot be seen, and are omitted as JSON omits them |
| Refuse properties that are not enumerable everywhere | Only in filters, because reactive libraries add such properties to ordinary objects |

**The other clients.** Python's encoder already refused unknown types, sets and NaT. It had three of the bugs: a deletion with `text=None`, `filter=None` or `dry_run=None`,
a `numpy.datetime64` outside the years 0 to 9999, and NumPy's masked value, which became null. They are now a `ValueError`, tested in `python/tests/test_encoding.py`.
By reading, the Rust client's typed filters and strings allow none of these inputs.

**What its tester found.** A model that wrote none of the fix showed that Python still sent the masked elements of an array as null. `test_masked_element_is_refused` tests that.

**Cost.** One more copy of each request's tree, not measured. A program that passes null or `None` for an unused `text` or `filter` of a deletion must leave it out.
