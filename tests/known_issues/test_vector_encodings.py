"""An open bug of the clients' two encodings of vectors."""

import pytest
from raftsearch import ApiError, Client

from support.cluster import Cluster


@pytest.mark.xfail(raises=AssertionError, reason="the server rounds a decimal, and the client its double")
def test_new_client_repeats_a_write_whose_components_lie_between_two_floats():
    vector, error_codes = [1 + (2 * index + 1) * 2**-24 for index in range(32)], []
    with Cluster(1) as cluster, Client([cluster.get_url()]) as first, Client([cluster.get_url()]) as second:
        # Its response makes the first client send base64.
        first.create_collection("tickets", len(vector), shards=1, multi_tenant=False)
        for client in (first, second):
            try:
                client.open_collection("tickets").put("1", vector=vector, idempotency_key="event-7")
            except ApiError as error:
                error_codes.append(error.code)
    assert error_codes == []
