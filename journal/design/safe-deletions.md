# Deletions that destroy only what was meant

## By query

A deletion reused a search's defaults, which favor recall. One e-mail address deleted every ticket of its domain, and
`{"id": {"$nin": […]}}` deleted everything, because no document has a metadata key `id`.

| Option | Verdict |
|---|---|
| Refuse to delete more than a share of the tenant | Arbitrary, and blind to a mistake that is combined with a right condition |
| Make a negation skip documents without the key | A deletion would select other documents than a count with its filter |
| Ask whether any document has the negated key | Chosen, and extended to the operand's type: `{"priority": {"$ne": "3"}}` is the same mistake |

The probe is one linearizable count per negated key. It runs only if the deletion has found something, or the retry of a
finished deletion would fail. The filter `{}` stays the way to delete everything, since the first release said so.

## By path

With a client from `openapi-python-client`, deleting the document `..` sent `DELETE /v1/collections/c`. nginx does the same
to `..%2F..%2Fother` if its `proxy_pass` has a path. Such a request can equal a real drop byte for byte, and a plain drop
must keep working, so no single measure suffices.

| Measure | Covers |
|---|---|
| Every route refuses unknown parameters | Requests with `tenant` or `timeout_ms`, so all of multi-tenant collections' documents |
| `Raftsearch-Resource`, required in the OpenAPI document | Generated clients and our own. It is a header because nodes of the first release refuse a new parameter |
| The header is needed where a proxy shows itself | Other clients behind most proxies |
| A put refuses dot segments | Applications that delete only documents which exist |

Wrong guesses: HTTP/1.0 was to identify nginx, but its newer versions speak HTTP/1.1 and add no header. A custom schema
for `id` made `utoipa` mark it optional, and the generator then skipped the routes; only running the generator showed it.
Checking bodies in the middleware answered 400 before 403, so the handlers do that.

That left a client that sends neither the header nor a parameter, with a path that it or an invisible proxy resolves. Its
request equals a plain `DELETE C`, so one of the two must be refused.

| Option | Verdict |
|---|---|
| Always require the header | It breaks the plain drop of the interface's specification, and every script that uses it on a local cluster |
| Require it for a collection above some age or size | A script would pass its tests and fail in production, at an arbitrary threshold |
| Keep a dropped collection for a while | The outage remains, and a drop must free a full disk |
| **Require it on every node with credentials** | Chosen. A node without them lets anyone who reaches it drop anything, and is meant for development |

On a node without credentials, a direct plain `DELETE C` still drops the collection, whatever produced it.
