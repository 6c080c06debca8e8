# The cursor of another sort key was accepted

## Found by

A model that tested searches, and wrote none of the code.

## How it showed

A cursor of `priority desc` under `created desc` gave 200 with 0 of 6 documents.

## Cause

A cursor had only the values and directions.

## Fix

From cluster version 3, it ends with a hash of the keys. Earlier cursors stay valid.

## Test

`a_cursor_fits_only_its_own_sort_keys` in the end-to-end tests.

## Cost

Four bytes per cursor.

**Independent test.** A model that did not write the fix passed a cursor to another key, direction and key count. Cluster version
3 refused each.
