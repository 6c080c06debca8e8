# The Rust client encoded other requests than it was given

## Found by

A model that tested the clients, and wrote none of the code.

## How it showed

With default options, `total_hits` counted deleted documents. An edit with only `removed_fields` removed nothing. A deletion of
`score == infinity` deleted the documents without a score.

## Cause

The encoder sent the default consistency explicitly, attached removed fields only to a text, and wrote a non-finite number as
null.

## Fix

It omits the default consistency, adds an empty text, and writes a non-finite operand in a form that every release refuses.

## Test

`model/tests/client_encoding.rs`, and `totals_and_facets_are_linearizable_by_default`, which had asserted the old encoding.

## Cost

The Rust client and `raftsearch search` cannot ask for `validated` totals or facets.
