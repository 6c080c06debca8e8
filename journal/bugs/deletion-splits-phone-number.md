# A deletion split some phone numbers, codes and host names into words

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** `98765 43210` deleted `order 98765 to Columbus, OH 43210` and left `9876543210`. `hp.de` deleted `impresora hp de la oficina`.
With the `simple` syntax, a search for `020 7946 0958?` found `PIN 0958`.

| Cause | Fix |
|---|---|
| The rules that divide a document's numbers also divided the query, as did the `simple` syntax | A text that is only a grouped number of 7 to 15 digits is one literal |
| Only ASCII digits made a code, and a host name needed a label of three letters | Any digit does, and so does a domain of two letters |
| The `simple` syntax left out a number's last group before `,`, `;`, `?` or `!` | Those end the number |

**Test.** `phone_numbers_codes_and_short_host_names_stay_whole`.

**Cost.** A deletion of two ids such as `48213 48214` needs a comma between them.

**What remained.** Beside other words, such groups are still separate words, since they may be ids or quantities. No rule for that was tried.
`known_issue_an_ambiguous_phone_number_stays_whole_beside_a_word` was an expected failure.
A number in digits other than 0 to 9 matches only with its own punctuation, because the comparison of groups works on bytes. Changing that was not tried:
`known_issue_a_phone_number_in_arabic_indic_digits_may_differ_in_punctuation` was an expected failure.

**Independent test.** A model that wrote none of the fix compared 456 deletions of 38 number formats, each on 17 documents, with an earlier build.
With the `simple` syntax, `8123 4567` now spares `8123 4567 5 calls`, and `030 - 123 45 67?` is refused.
Other cases showed that `98765 43210` now [spares two forms of that number](deletion-leaves-wrapped-phone-number.md).

[One rule for the text of a deletion](rule-text.md) later ended the remaining cases.
