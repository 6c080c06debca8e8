# A deletion does not list a name in another charset

**Found by** a model that tested the clients and deletions, and wrote none of the code.

**How it showed.** A name in a Base64 body in Latin-1, in a header in GB2312, ISO-2022-JP or KOI8-R, or in JSON inside a link or quoted-printable was neither deleted nor undecided.

**Cause.** The decoders assumed UTF-8, ignored a header's charset, and ran in one order.

**Fix.** A header's word is decoded in its own charset. Other bytes that are no UTF-8 are read in up to three charsets that the text declares, or else in Latin-1. Backslashes are decoded last too, and quoted-printable twice.

**Tests.** `a_name_in_another_charset_or_order_of_encodings_makes_a_document_undecided`.

**Cost.** A text with escapes of every kind now has up to 54 forms for each charset, instead of 18.
