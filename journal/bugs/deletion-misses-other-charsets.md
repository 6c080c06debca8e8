# A deletion does not list a name in another charset

**Found by** a model that tested the clients and deletions, and wrote none of the code.

**How it showed.** A name in a Base64 body in Latin-1, in a header in GB2312, ISO-2022-JP or KOI8-R, or in JSON inside a link or quoted-printable was neither deleted nor undecided.

**Cause.** The decoders assumed UTF-8, ignored a header's charset, and ran in one order.

**Fix.** A header's word is decoded in its own charset. Other bytes that are no UTF-8 are read in up to three charsets that the text declares, and in Latin-1. The escapes of JSON and the words of headers are also decoded after the other encodings.

**Tests.** `a_name_in_another_charset_or_order_of_encodings_makes_a_document_undecided`.

**Cost.** A text with escapes of every kind now has up to 72 forms for each charset, instead of 18.

**What its tester found.** The first fix read a whole word as Latin-1 if one byte was invalid, which lost names in cut links. It missed bodies in double-byte charsets, because a header's last word shifted them. It also took three to ten times the CPU time on e-mails.
Now Latin-1 replaces only invalid bytes, a body is decoded from its first digit only, the two added decoders each read one kind of escape, and equal forms are tested once. A charset that is declared only inside Base64 was still not tried.

**What its next tester found.** These forms were not listed either, and an exclusion of the name deleted their tickets. Each is a case of the same test now.

| Form | Cause |
|---|---|
| 谢伟 in GB2312, 홍철호 in EUC-KR | Their bytes are valid UTF-8 too, and only other words were read in the declared charset |
| A plain ISO-2022-JP body | It has no escape sign, so no decoder ran |
| Quoted-printable inside quoted-printable | The first fix of the CPU time had removed the second pass. It is back, so a text has up to 108 forms |
| A file name in the sections of RFC 2231 | Nothing joined them |
| `charset=&quot;koi8-r&quot;`, `charset=cp932`, and a declaration inside Base64 | They were not read as declarations |

**What the tester of that fix found.** These forms were not listed either. Each test failed before its fix.

| Form | Cause | Fix | Test |
|---|---|---|---|
| A body or a token in Base64 that is only a short name | Under 12 digits or 7 bytes counted as chance | A shorter word counts if its unused bits are 0 and it decodes to only letters, digits and the punctuation of names | `a_short_name_in_base64_makes_a_document_undecided` |
| An encoded HTML e-mail whose source is wrapped in `<pre>` or `<br>` | HTML was read only after the other encodings | HTML with an escaped tag, or a tag after `=`, is also read before them | `a_name_in_an_encoded_html_mail_that_is_pasted_into_html_makes_a_document_undecided` |
| A soft line break before the `>` of a tag | That sign was removed as the quotation mark of a reply | It stays after a short open tag on an unquoted line | The same |

Such HTML has up to twice as many forms. The CPU time was not measured. A short word without a capital or a digit after its first letter counts only if it decodes to ASCII.

**What the last tester found.** A quoted reply inside HTML, as in `&gt; M=C3=` and `&gt; =BCller`, was still missed. `a_name_in_an_encoded_reply_that_is_quoted_in_html_makes_a_document_undecided` failed before its fix.
A name that is broken inside `<…>` at the end of an unquoted line, before a quoted one, was then missed, until [a further decoder](requests-expose-private-data.md). Deletions take 1.3 to 2 times the CPU time that they took before the short names and pasted e-mails were added.
