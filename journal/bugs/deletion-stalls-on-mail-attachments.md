# A deletion with an exclusion stalls on raw e-mails

**Found by** a model that tested the clients and deletions, and wrote none of the code.

**How it showed.** With three tickets that each held an e-mail with an attachment of 2.5 MB, `spam -urgently` used 61 s of CPU, timed out and deleted nothing. Release 0.4.0 took 1.6 s.

**Cause.** A regression of the search for excluded words in encodings. Each decoding of a text was decoded again, so the work was the square of their number, and each repeated the whole attachment.

**Fix.** The test for a sparing word decodes nothing again, and the decoders of escapes skip the inner lines of a Base64 block, which have none. The words with control bytes that an attachment yields by chance are compared, but not decoded again.

**Tests.** `the_forms_of_an_attachment_are_smaller_than_the_attachment`.

**Cost.** None measured.

**Failed attempts.** Without the rule about control bytes, the finder's script still used 41 s of CPU.
