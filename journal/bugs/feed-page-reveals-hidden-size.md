# The length of a feed page revealed the size of hidden fields

**Found by** a model that read the code. Another reproduced it: 20 documents gave other pages once each had 600 kB of hidden text.

**Cause.** Replicas and the coordinator counted whole documents, and the server removed the fields afterward.

**Fix.** The coordinator removes them, after the second check of the key's filter, which moved there too. It continues a shard whose reply ended early, and cuts
the page by visible bytes, asking again with a count if a reply goes beyond that. No peer message changes. Hidden bytes still take time, and a page ends at half of its timeout.

**Cost.** A key with hidden fields reads one shard at a time, and the last reply of a full page twice. This was not timed.

**Test.** `test_feed_pages_do_not_depend_on_the_size_of_hidden_fields`.

**Independent test.** A model that wrote none of the fix followed the feed with three restricted keys during writes of large documents and seven kills. None of 647 pages had a hidden field or a repeated change, and no follower missed a final version.

## With a filter

**Found by** a model that compared the feeds of two collections which differed only in hidden bytes. In 6 of 6,200 pages, `has_more` and the cursor differed.

**Cause.** After a page's last change, a replica skips the filtered rows that its call has listed. Which those are depends on where the earlier calls ended.

**Fix.** With a filter and hidden fields, a full page ends at its last change and has `has_more`.

**Cost.** Such a reader gets one more, empty page if its last one is full.

**Test.** `test_end_of_a_filtered_feed_page_does_not_depend_on_the_size_of_hidden_fields`, which failed before.

**Independent test.** A model that wrote none of the fix compared about 1,000 pairs of filtered pages from collections that differed only in hidden bytes, between
writes, 70 kills and 49 purges. Ids and `has_more` never differed, and no reader missed or repeated a version.
