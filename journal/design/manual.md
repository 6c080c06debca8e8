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

## Builds of the recorded runs

The manual cites no commit for these results.

| Page | Runs | Commit |
|---|---|---|
| Fault test | 24 rounds, and the checks with separate clients | `86479d1` |
| Fault test | 20 rounds after the checker's correction | `8e8e9c3` |
| Simulator | 116,000 seeds | `4977337` |
| Performance under failures | All scenarios | `c4b46f1` |
