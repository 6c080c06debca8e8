# A deletion neither removed nor listed documents with its text

**Found by** a model that ran the known leads, and wrote none of the code.

**How it showed.** `jo%40example.com` in a link, and an address in the metadata, were not undecided. A text with a lone U+0345 missed an identical document.

**Cause.** Only HTML was decoded, and no metadata was read. One of two folding functions dropped that mark, and the other made it a letter.

**Fix.** Metadata values, and the text under percent-encoding, quoted-printable, Base64 and backslash escapes, make a document undecided. The spelling drops a mark only if the
other function finds no letter in it.

**Failed attempt.** At first any part of a value counted for a negation too. The model test then kept every `closed` ticket for `$not` of `los*`. A word that spares must now be a word in the metadata too.

**Tests.** `test_match_in_the_metadata_or_in_another_encoding_is_undecided`, `a_match_in_another_encoding_is_undecided` and `no_character_hides_a_document_that_equals_the_text`.

**Cost.** The scan parses the metadata of each document whose texts lack the word, and reads each decoding once more.

## What its tester found

A model that wrote none of the fix found four faults in it. The first three have tests in `textquery/tests/deletion_encodings.rs` or `tests/test_deletion_selection.py`.

| How it showed | Cause | Fix |
|---|---|---|
| `spam -hold` deleted a ticket with the tag `legal-hold`, or with the word in Base64 | The analyzer's match of an exclusion saw only the texts | Whatever would spare a document in a text makes it undecided in a metadata value or a decoding |
| An address in Base64 with `> ` or `<br>` between its lines, in a folded header, in a link inside Base64, or as the id, was not listed | Each decoder read only the original text, and any other byte ended a Base64 run | Decoders also read each other's results, and a full line continues across any gap. The id counts for an address or a long number |
| One list of 500,000 numbers made every deletion of its tenant a 413 at 512 MiB | Each value was kept with its path and its folded forms | The values are streamed. Only their letters and digits are kept |
| A scan took up to 15 times as long as in release 0.4.0 | Each escape sign copied the text character by character, and every long word was decoded four times | Only real escapes cause a copy, and a run of lower-case letters counts as a word |

A test expected `hi -al` to delete a document with `al@example.com` in its metadata. That word spares it in a text, so the test now expects it to be undecided.

These are the seconds of a dry run over 20,000 tickets on a busy machine, as the range of four runs. The first column is a release build and the others are development builds, so only the last two compare directly.

| Tickets | Release 0.4.0 | First fix | Now |
|---|---:|---:|---:|
| Random words, a link and metadata | 0.07–0.11 | 1.00–1.47 | 0.35–0.38 |
| English prose | 0.05–0.08 | 0.30–0.58 | 0.15–0.21 |

The price of that is Base64 without any upper-case letter or digit after its first character, which is no longer decoded.

The tester also found that `test_deletions_agree_with_the_model` took the undecided documents from the server's own response. Its model now predicts them.

**What a second tester found.** Another model showed a regression: all decodings of a text existed at once, so one of 4 MB failed every deletion of its tenant with 413, even at 2 GiB. They are now tested one after another,
and cached only up to four times the text. It also found that Base64 inside Base64 was not decoded. `test_large_text_with_nested_encodings_fits_the_memory_and_is_read` tests both.

A third model showed that such a text was then decoded again for each word, so 50 addresses took over 60 s. One pass now looks for all words of a text. Each `$text` condition still has its own pass.
