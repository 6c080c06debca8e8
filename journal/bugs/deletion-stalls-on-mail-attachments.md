# A deletion with an exclusion stalls on raw e-mails

**Found by** a model that tested the clients and deletions, and wrote none of the code.

**How it showed.** With three tickets that each held an e-mail with an attachment of 2.5 MB, `spam -urgently` used 61 s of CPU, timed out and deleted nothing. Release 0.4.0 took 1.6 s.

**Cause.** A regression of the search for excluded words in encodings. Each decoding of a text was decoded again, so the work was the square of their number, and each repeated the whole attachment.

**Fix.** The test for a sparing word decodes nothing again, and the decoders of escapes skip the inner lines of a Base64 block, which have none. The short words beside control bytes, which an attachment yields by chance, are compared, but not decoded again.

**Tests.** `the_forms_of_an_attachment_are_smaller_than_the_attachment`.

**Cost.** None measured.

**Failed attempts.** Without the rule about control bytes, the finder's script still used 41 s of CPU. It now uses 8 s, which is five times as much as release 0.4.0, which decoded less.
Omitting every word with a control byte lost links in signed tokens, as a second tester found. `a_link_beside_binary_data_in_base64_makes_a_document_undecided` covers that.
