# Importing real exports

## Problem

The importer inferred types from 1,000 rows. After them `007` became 7, and a date column that had been empty stayed text.
`4.10` became 4.1 in any row, and a stray quote merged rows. Exports of Jira, Zendesk and Elasticsearch were refused.

## Types

| Option | Outcome |
|---|---|
| Keep the sample, and reject later cells that do not fit | Earlier rows are already stored with the wrong type. Not built |
| Store all cells as strings | Range filters miss silently. Not built |
| **Read the table twice** | Chosen. A column's profile has constant size. A pipe is copied to a temporary file |

The second pass writes JSON directly and copies vectors unparsed, which more than pays for the first (see the table below;
the two changes were not timed apart).

No rule on the cells alone tells the version `4.10` from the price `4.10`: two decimals throughout also fit `22.04` and
`22.10`. The column's name decides, or a cell that no version has, and otherwise the import asks. Grouped digits likewise need
a second separator or a name, because `192.168.100.200` is a valid number with a decimal comma.

The first date pattern accepted any word as a weekday and any text after the minutes. It would have dropped `Sprint` from
`Sprint 2024-03-01`, and taken Jira's `27/Aug/24 3:00 PM;kim;scan.png` for a malformed date.

## Quotes

The `csv` crate accepts every input, so the importer checks each record's raw bytes, which also replaced the end marker. A
quote that closes inside a cell on a later line stops the import: rejecting only that record would let the remains of the next
quoted cell pass as rows. Two stray quotes can also form valid CSV. That is only suspected, when every line of the record has
the header's cell count and the lines' ids look alike, so an option overrides it.

## Generated ids

Row numbers let a second file overwrite the first. Random ids duplicate rows when an import is repeated. A hash of the content
merges equal rows. A hash of content and position has none of these faults, but duplicates the rows of an edited file.

## Parquet

The `parquet` crate is built without Arrow. Its row reader returns nanosecond timestamps, which pandas writes, as plain integers,
and truncates Spark's INT96 timestamps to milliseconds. The importer therefore walks the schema beside each row, and reads INT96
columns itself. Of the 70 files of `apache/parquet-testing` that were tried, each without its last column, 62 gave PyArrow's row count,
3 had rows rejected with a reason, 3 were refused by the crate, and 2 files with empty pages gave another count than PyArrow.

## Checks with other files

201 variants of three samples showed no changed value. They found that an indented JSON file with one error was read as 44
malformed lines, and that lines ending in CR were refused; both are fixed. Three public Jira exports, one in Spanish, are read with only
the id and text options.

## Speed

200,000 rows with up to 500 characters of TweetSumm text, 64 dimensions and five metadata columns, into three nodes of `67cc5ca` on
tmpfs. Seconds, in three alternated runs on a busy machine (load average near 50 on 32 cores).

| Format | `67cc5ca`: elapsed | CPU | Now: elapsed | CPU | 1,000 rows, one run |
|---|---|---|---|---|---|
| JSON Lines, 188 MiB | 2.3, 3.1, 3.0 | 1.9, 2.5, 1.9 | 3.6, 2.0, 2.5 | 2.5, 1.5, 1.4 | 0.28 |
| CSV, 171 MiB | 5.1, 4.0, 4.6 | 4.4, 3.9, 4.0 | 3.5, 3.1, 4.4 | 3.0, 3.2, 3.2 | 0.35 |
| Wrapped JSON array, 189 MiB | | | 5.1, 4.7, 7.0 | 5.1, 4.5, 4.8 | 0.34 |
| Parquet, 55 MiB | | | 4.2, 4.0, 6.8 | 3.7, 3.8, 4.4 | 0.51 |

The importer's resident memory stayed below 300 MiB. Under Callgrind, `--dry-run` of 20,000 rows gave the same output as before, in
2.07 instead of 2.11 billion instructions for JSON Lines, and 3.20 instead of 3.93 billion for CSV.

A wrapped array costs more because `serde_json` reads a stream one byte at a time.
A scanner that finds the end of each element would be faster, but would be a second JSON parser to maintain.
