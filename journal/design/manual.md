# The manual is ordered by task

**Problem.** A model's design review found that known issues took 76% of the README, that there was no glossary, and that many sentences were riddles, such as
"It fences its key against the attempts that resolved the alias earlier". Earlier rounds had shortened the pages by removing the reasons and the definitions, and each bug fix had added its rare case
to the paragraph of the common one. No page led from an empty machine to a cluster with credentials: the steps were spread over four pages, which used two different paths for the credentials.

| Option | Result |
|---|---|
| Cut the rare cases | Rejected. They are limits and promises that tests check, and the manual is their only description |
| Add a tutorial beside the existing pages | Rejected. The steps would stand twice, and a reader who leaves the tutorial would meet the riddles again |
| Keep each page's facts, and reorder them: task, example, common cases, rare cases | Chosen. The manual gets longer, but an operator needs only the start of each page |

**Method.** The commands of deployment, import, replacement, upgrade and restore were first run on real processes with credentials, and the pages show their output.

**What that run found.** The first attempt to replace a node failed twice, although it followed the old page:

- Draining a dead node of three is a 400 until a fourth has joined. No page said so.
- A fourth node that has joined holds no replica until the dead one is drained. Emptying another node in that state took the metadata group's majority. The old page had its warning in its last line; it is now the first rule of Operations.

## A newcomer's reading

A model that had seen only the manual and `--help` followed it on local processes with credentials. It deployed three nodes, imported 5,000 tickets without vectors from its own CSV file, and replaced a disk and a node.
It upgraded from 0.3.0 with and without a hold, rolled one held node back, and restored a backup into a new cluster. Every procedure worked, and the restored collection's export equalled the original's. It then corrected the pages against the source.

| What it met | Change |
|---|---|
| With one founder missing, `raftsearch status` was silent for 60 s and the health request for 30 s. Only `/ready` and the log gave the cause at once | Deployment waits for `/ready` first, and names the log line. The waits themselves are unchanged |
| `DELETE` of a tenant and of an alias were a 400 as the search page gave them | The page names the header `Raftsearch-Resource` |
| No hits for the tenant `acme` or the status `open`, because the file had `Acme` and `Open`, and none for `refunds` | Import and filters say that letter case counts, and Getting started names the `english` analyzer |
| `--dry-run` printed documents that the import then rejected for lack of a tenant | Import says that a dry run does not see the collection |
| Release 0.3.0 accepted a version 4 cluster's backup, which the page said it refuses | It refuses only one that uses a feature of version 4, and this one had no vectors |
| The upgrade's wait of 10 minutes read as unconditional, and `HELD VERSION` stayed 3 after `--finish` | Both are explained |
| Undefined on their pages: `rank_window`, candidate, step, `begin_copy`, parity, and a second meaning of history | Defined or linked at their first use |

`python/tests/test_documentation.py` runs the shell examples of Getting started and six further pages, and `tests/test_documentation_links.py` checks the links. Neither runs the requests that stand in tables, which is where the missing headers were.

## Builds of the recorded runs

The manual cites no commit for these results.

| Page | Runs | Commit |
|---|---|---|
| Fault test | 24 rounds, and the checks with separate clients | `86479d1` |
| Fault test | 20 rounds after the checker's correction | `8e8e9c3` |
| Simulator | 116,000 seeds | `4977337` |
| Performance under failures | All scenarios | `c4b46f1` |
