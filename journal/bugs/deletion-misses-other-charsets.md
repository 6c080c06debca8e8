# A deletion does not list a name in another charset

**Found by** a model that tested the clients and deletions, and wrote none of the code.

**How it showed.** A name in a Base64 body in Latin-1, in a header in GB2312, ISO-2022-JP or KOI8-R, or in JSON inside a link or quoted-printable was neither deleted nor undecided.

**Cause.** The decoders assumed UTF-8, ignored a header's charset, and ran in one order.

**Fix.** A header's word is decoded in its own charset. Other bytes that are no UTF-8 are read in up to three charsets that the text declares, and in Latin-1. The escapes of JSON and the words of headers are also decoded after the other encodings.

**Tests.** `a_name_in_another_charset_or_order_of_encodings_makes_a_document_undecided`.

**Cost.** A text with escapes of every kind now has up to 72 forms for each charset, instead of 18.

**What its tester found.** The first fix read a whole word as Latin-1 if one byte was invalid, which lost names in cut links. It missed bodies in double-byte charsets, because a header's last word shifted them. It also took three to ten times the CPU time on e-mails.
Now Latin-1 replaces only invalid bytes, a body is decoded from its first digit only, the two added decoders each read one kind of escape, and equal forms are tested once. A charset that is declared only inside Base64 is still not tried.
