# An upgrade widened the filters of stored API keys

**Found by** a model that read the journal and the changelog, and wrote none of the code.

**How it showed.** A key with the filter `{"k": null}` read every document without `k` once the cluster version rose from 1. Dates
changed their meaning too, and version 3 changes that of months. The changelog only told operators to review such keys.

**Cause.** A key stores its filter, and every request evaluated it by the rules of the current version.

**Fix.** The entry that raises the cluster to version 3 records the previous version for each key. Its filter is then sent as
`Filter::Versioned`, and compiled by that version's rules, which nodes have anyway. Rewriting the filters was rejected, because the
new rules cannot express a bytewise comparison with a date.

**The right rules are unknown** once the second release has raised the cluster to version 2. That
format stores a key's random id, hash and grant, so a key of version 1 and one created at version 2 cannot be told apart, yet need
different rules. The rules of version 1, or the intersection of both, would hide documents from the second key.
Such a key is now [refused until an administrator confirms it](rule-grant.md).

**Test.** `upgrade_does_not_change_the_documents_of_a_key`.

**Cost.** 18 bytes of metadata for each key from before the upgrade.

**Independent test.** A model that did not write the fix compared scrolls and reads under up to 68 filters before and after an upgrade, and after
rewriting the documents. Keys of version 1 kept their documents. [Those of version 2 did not](upgrade-widens-key-month-bounds.md).
