"""The searches and the extra fields with which `compare_features.py` measures ranking and retrieval features."""

import zlib
from datetime import UTC, datetime

from workload import Json, Search, Workload

KEYWORD_KINDS = ("keyword", "filter_boost", "recency_boost", "group", "shared", "histogram", "ranges", "synonyms")
LANGUAGE_KIND = "language"
"""It searches a second collection, whose documents have languages and no vectors."""
HYBRID_KINDS = ("hybrid", "hybrid_filter_boost", "hybrid_recency_boost", "hybrid_group", "hybrid_shared")
"""OpenSearch does not run them."""
FEATURE_KINDS = (*KEYWORD_KINDS, LANGUAGE_KIND, *HYBRID_KINDS)

BOOST_WEIGHT = 2
BOOSTED_PRIORITY = 1
HALF_LIFE = "30d"
LATEST_TIME = 1_760_000_000
"""The end of the five years of the workload's `created_at`."""
LATEST_TIMESTAMP = datetime.fromtimestamp(LATEST_TIME, UTC).isoformat()
RANGE_STARTS = [LATEST_TIME - days * 86_400 for days in (7, 30, 90, 365)]
CHUNKS_PER_TICKET = 4
LANGUAGES = ("english", "english", "german", "french")
SYNONYM_RULE_COUNT = 10


def get_collection(kind: str) -> str:
    return "languages" if kind == LANGUAGE_KIND else "bench"


def add_fields(document: Json) -> Json:
    """A tenant's ids are consecutive."""
    number = document["id"]
    return document | {"ticket": number // CHUNKS_PER_TICKET, "language": LANGUAGES[number % len(LANGUAGES)]}


def choose_shared_tenant(search: Search) -> str:
    """Returns a tenant with about 1% of all documents."""
    return "t0010" if search.tenant == "t0009" else "t0009"


def choose_language(search: Search) -> str:
    return LANGUAGES[zlib.crc32(search.text.encode()) % len(LANGUAGES)]


def format_text(search: Search) -> str:
    """A search with synonyms has one more word, which no document has and one rule expands."""
    if search.kind != "synonyms":
        return search.text
    return f"{search.text} {format_alias(zlib.crc32(search.text.encode()) % SYNONYM_RULE_COUNT)}"


def format_alias(index: int) -> str:
    return f"alias{chr(ord('a') + index)}"


def list_synonyms(workload: Workload) -> dict[str, list[str]]:
    """Returns for each alias a word of a search, and two adjacent words of a document."""
    return {
        format_alias(index): [workload.get_search(index).text.split()[0], workload.get_search(index, "phrase").text]
        for index in range(SYNONYM_RULE_COUNT)
    }
