"""Compares the documents that a deletion's text selects with an oracle that uses no analyzer and no index.

`RAFTSEARCH_TEST_SEED` selects other texts.
"""

import html
import os
import random
import re
import unicodedata

import pytest

from support.assertions import expect_invalid
from support.cluster import Cluster
from support.system import BINARY, get_release_binary

UNSPACED = "[\u0e00-\u0e7f\u3040-\u30ff\u4e00-\u9fff\uac00-\ud7af]"
ALPHANUMERIC = "[a-z0-9\u0430-\u044f]"
PHONE_NUMBER = r"\d+(-\d+)*"
# Each placeholder has few values, so that many words are parts of others.
PLACEHOLDERS = {
    "9": ["4", "7"],
    "W": ["spam", "Spammer", "refund", "the", "Заказ"],
    "C": ["ORD", "ord", "IT"],
    "H": list("王小明月个のテ김"),
    "T": ["ที่", "ที", "วั", "น"],
}
TEMPLATES = """W W ***W*** **W** *W* [W] 【HH】 C-99 C-999 C-99-9 C99999 C_99 99999 999999 9999999 99999-9 9999-999
    9999-9999 999-999-9999 9999999999 W@x.example W_W@x.example $99 99% H HH HHH HHHH 9H 99H 9HH H9 HH9 9H9H CHH HHC
    HH99999 T TT TTT T9 TT9 9T TT99999"""
DOCUMENT_TEMPLATES = f"{TEMPLATES} 9999999/9999-999 9999999/9999999 99999/99999 99999/9 99999/999999"
SEPARATORS = [" ", " ", ", ", ". ", "\n", "; ", " (", ") ", "! ", "。", " 👍 "]


def generate_word(generator, templates):
    return "".join(
        generator.choice(PLACEHOLDERS.get(character, character)) for character in generator.choice(templates.split())
    )


def generate_field(generator):
    """Return a visible text and its source, which may be HTML."""
    text = generate_word(generator, DOCUMENT_TEMPLATES)
    for _ in range(generator.randrange(4)):
        word, separator = generate_word(generator, DOCUMENT_TEMPLATES), generator.choice(SEPARATORS)
        if (text[-1].isdigit() or "(" in separator) and word[0].isdigit():
            separator = "; "  # A space or a parenthesis could also belong to a phone number.
        elif re.search(UNSPACED, text[-1] + word[0]) and generator.random() < 0.5:
            separator = ""
        text += separator + word
    if generator.random() < 0.7:
        return text, text
    offset = generator.randrange(len(text))
    return text, f"<p>{html.escape(text[:offset])}<b>&#{ord(text[offset])};</b>{html.escape(text[offset + 1 :])}</p>"


def is_continued(inside, outside):
    """Return whether the text `outside` continues the word `inside`. Both start at their common boundary."""
    if re.match(rf"{UNSPACED}|[][【】]", inside):
        return False
    if inside[0].isdigit() and (neighbor := re.match(r"/([\d-]+)", outside)):
        formats = {re.sub(r"\d", "9", number) for number in (re.match(r"[\d-]+", inside)[0], neighbor[1])}
        return len(formats) > 1 or len(neighbor[1]) < 5
    return bool(re.match(f"[-_.@]?{ALPHANUMERIC}", outside)) or outside.startswith(inside[0])


def has_word(text, word):
    """Return whether `text` has `word` whole and as written."""
    text, is_prefix = text.lower(), word.count("*") == 1
    word = word.lower().rstrip("*") if is_prefix else word.lower()
    for match in re.finditer(f"(?=({re.escape(word)}))", text):
        before, after = text[: match.start(1)], text[match.end(1) :] + " "
        ends_word = not is_continued(match[1][::-1], after) and unicodedata.category(after[0]) != "Mn"
        whole_word = match[1] + (re.match(r"[\d-]*", after)[0] if word[-1].isdigit() else "")
        if not is_continued(whole_word, before[::-1]) and (is_prefix or ends_word):
            return True
    return False


def has_letters_and_digits(text, word):
    text, word = ("".join(filter(str.isalnum, value.lower())) for value in (text, word))
    return word in text


def has_item(fields, item, compare):
    name, _, word = item.rpartition(":")
    return any(compare(text, word) for field, text in fields.items() if name in ("", field))


def generate_request(generator):
    words = [generate_word(generator, TEMPLATES) for _ in range(generator.choice([1, 1, 1, 2]))]
    if all(re.fullmatch(PHONE_NUMBER, word) for word in words):
        words = words[:1]  # Adjacent digit groups are one number.
    syntax = generator.choice(["plain", "simple"])
    # With `or`, two adjacent numbers are a 400.
    if not re.search(r"[-_@$%]|\d{5}", "".join(words)) and generator.random() < 0.3 and "the" not in words:
        return {"text": " ".join(words), "syntax": syntax, "operator": "or"}
    if syntax == "simple" and generator.random() < 0.3 and "*" not in words[0]:
        words[0] += "*"
    if syntax == "simple" and generator.random() < 0.3:
        words[0] = f"{generator.choice(['Name', 'body'])}:{words[0]}"
    return {"text": " ".join(words), "syntax": syntax}


@pytest.mark.parametrize("version", [1, 2, 3, 4])
def test_deletion_selects_the_documents_that_have_its_words_whole_and_as_written(version):
    generator = random.Random(int(os.environ.get("RAFTSEARCH_TEST_SEED", "1")))
    documents, lines = {}, []
    for id in map(str, range(200)):
        fields = {name: generate_field(generator) for name in ("Name", "body")}
        documents[id] = {name: text for name, (text, _) in fields.items()}
        lines.append({"id": id, "text": {name: source for name, (_, source) in fields.items()}})
    with Cluster(1, binary=get_release_binary(version) if version < 4 else BINARY) as cluster:
        collection = cluster.create_collection()
        cluster.upgrade_all_nodes()
        cluster.write_bulk(collection, lines)
        differences, nonempty_count = [], 0
        for request in (generate_request(generator) for _ in range(300)):
            combine, items = any if "operator" in request else all, request["text"].split()
            if combine is any and len(items) > 1 and re.search(r"[*[【]", request["text"]):
                response = cluster.send(1, "POST", f"{collection}/delete_by_query", request)
                expect_invalid(response, "whose punctuation may be an operator")
                continue
            expected, possible = (
                sorted(
                    id for id, fields in documents.items() if combine(has_item(fields, item, compare) for item in items)
                )
                for compare in (has_word, has_letters_and_digits)
            )
            response = cluster.send_checked(1, "POST", f"{collection}/delete_by_query", {**request, "dry_run": True})
            # The letters and digits of markup make further documents undecided.
            unlisted_ids = set(possible).difference(expected, response["undecided_ids"])
            differences += [f"{request} does not list {documents[id]}" for id in unlisted_ids]
            nonempty_count += bool(expected)
            if (response["matched"], response["sample_ids"]) != (len(expected), expected[:10]):
                id = min(set(response["sample_ids"]) ^ set(expected[:10]), default=None)
                differences.append(f"{request} {'spares' if id in expected else 'selects'} {documents.get(id)}")
    assert not differences, "\n".join(differences)
    assert nonempty_count > 100
