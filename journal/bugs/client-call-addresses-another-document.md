# A call wrote or deleted another document or tenant

**Found by:** a model that tested the clients, and wrote none of the code.

**Symptom.** Behind an nginx that decodes the path, the id `4#1` replaced document `4`. A tenant of a string enumeration
was written as `Tenant.ACME` and searched as `acme`. LangChain's `delete("123")` deleted 1, 2 and 3.

**Cause.** Values were passed on to code that reads them otherwise: a proxy's URL parser, `str()`, and a loop.

**Fix.** Both clients send an id or tenant in a body if it has `#`, `?`, `;`, a space or a control character. A subclass
of `str` stands for its characters. A string is refused as a list of ids or texts.

**Test.** `test_id_with_a_delimiter_is_sent_in_a_body`, `test_string_enumeration_stands_for_its_value` and
`test_string_is_no_list_of_ids` in `python/tests/`; `no_path_holds_a_value_that_a_proxy_would_normalize` for Rust.

**Cost.** Writes of such ids are bulk requests of one line.

**Independent test.** A model that did not write the fix wrote, read and deleted ids and tenants with spaces, `;`, `/`,
`+` and `&` on this and both earlier releases, and enumerations through LangChain. None addressed another document, but
[such tenants cannot be deleted through earlier releases](tenant-deletion-needs-new-route.md).
