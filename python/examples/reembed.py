"""Move a collection to another embedding model while a thread keeps editing it.

It needs only a running cluster, such as `raftsearch local-cluster`. `embed_text` stands in for a real model.
"""

import random
import threading
import uuid
import zlib

from raftsearch import Client, Collection, Document, reembed_documents

TICKET_COUNT = 1000
OLD_DIMENSIONS, NEW_DIMENSIONS = 8, 32


def embed_text(text: str, dimensions: int) -> list[float]:
    """Return the word counts of `text`, hashed into `dimensions` buckets."""
    vector = [0.0] * dimensions
    for word in text.split():
        vector[zlib.crc32(word.encode()) % dimensions] += 1
    return vector


def embed_documents(documents: list[Document]) -> list[list[float]]:
    """Return the new model's vector of each document."""
    return [embed_text(str(document.text), NEW_DIMENSIONS) for document in documents]


def edit_tickets(tickets: Collection, stop: threading.Event) -> None:
    """Rewrite and delete random tickets with the old model until `stop` is set."""
    while not stop.is_set():
        id, text = random.randrange(TICKET_COUNT), f"refund of order {random.randrange(1000)}"
        if random.random() < 0.3:
            tickets.delete(id)
        else:
            tickets.put(id, text=text, vector=embed_text(text, OLD_DIMENSIONS))


def main() -> None:
    """Copy, switch the alias, and compare the two collections."""
    alias = f"tickets-{uuid.uuid4().hex[:8]}"
    with Client() as client:
        client.create_collection(f"{alias}-1", OLD_DIMENSIONS)
        client.create_collection(f"{alias}-2", NEW_DIMENSIONS)
        client.set_alias(alias, f"{alias}-1")
        old, new = client.open_collection(f"{alias}-1"), client.open_collection(f"{alias}-2")
        texts = {id: f"parcel {id} is late" for id in range(TICKET_COUNT)}
        old.write_bulk(
            {"id": id, "text": text, "vector": embed_text(text, OLD_DIMENSIONS)} for id, text in texts.items()
        )

        stop = threading.Event()
        editor = threading.Thread(target=edit_tickets, args=(client.open_collection(alias), stop))
        editor.start()
        try:
            cursor = reembed_documents(old, new, embed_documents)
        finally:
            # Writers stop only to change their model, and for the few changes since the last page.
            stop.set()
            editor.join()
        reembed_documents(old, new, embed_documents, cursor=cursor)
        client.set_alias(alias, new.name)

        old_texts, new_texts = ([found and found.text for found in side.get_many(texts)] for side in (old, new))
        print(f"{new.count()} tickets were copied; the collections are equal: {old_texts == new_texts}")
        client.drop_collection(old.name)
        client.drop_collection(new.name)


if __name__ == "__main__":
    main()
