# Bug 1451: a refused change left credentials that did not fit

**Found by** a model that tested the operator's tools from outside. 0.6.0 has it too.

**How it showed.** Adding a core was refused. A plane then took its id, and the core was added under the next. Its nodes started as the plane's.
In bug 1453 another operator added the same core. The first later renewed one of its nodes, which could then not open its disk.

**Cause.** A change is enrolled before its commit, so that a killed command leaves no node without credentials. What a refused one left was trusted by its directory's name, and its storage keys were random.

| option | verdict |
|---|---|
| Enrol after the commit | A command that is killed in between leaves nodes that nobody can start. |
| Delete them at a refusal | A commit with no answer may yet take effect. |
| **Make what is left harmless** | Chosen |

**Fix.** Credentials of another id count as none, and no process starts with them. An added node's first storage key is derived, as later ones are, so every directory issues the same.

**Cost.** The authority's key now opens an added node's disk, as it does a renewed node's.

**Test.** `TestARefusedChangeLeavesNoWrongCredentials` printed "two directories gave one node different keys to its disk" and "it has the credentials of early.0.0" without the fix.
The finder's case was right three times of three, and so was its control.
