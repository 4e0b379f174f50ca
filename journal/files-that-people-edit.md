# Files that people edit

## Reading YAML

**Problem.** `cores: !x y` killed nine running nodes of nine, `mnc: 026` was read as 22, and 200 kB of brackets took 4 GiB. All three came from the library.

| input | goccy/go-yaml 1.19 | go.yaml.in/yaml v3 | v4 |
|---|---|---|---|
| `cores: !x y` | panic | refused | refused |
| `mnc: 026`, into a string | "22" | "026" | "026" |
| `start: 2027-01-05 09:00:00Z` | no time, no error | refused, no line | refused with the line |
| `size: 1.5` | 1 | 1 | refused |
| `size: 1.000`, `size: 026` | 1, 22 | 1, 22 | 1, 22 |
| A second document | ignored | ignored | refused |
| 200,000 brackets; 100,000 keys, parsed only | 4 GiB; 13 s | 14 ms; 174 ms | 4 ms; 141 ms |

v4 was chosen. No library refuses `size: 1.000`, and the text alone cannot decide it, since `speed: 1.000` is right. So `yamlfile` walks the parsed tree
beside the Go type before the library fills it in. That walk also gives short errors: the library lists every unknown key of a file.

## A layout that cannot change by accident

**Problem.** Running nodes ignored an edited pool or replica count, and adopted it at their next start. Four addresses were each on two phones.

| option | verdict |
|---|---|
| A node refuses to start with a changed layout | No. A bad file on every machine would turn each crash into an outage. It starts on the file that its disk last accepted, and warns. |
| A hash in the store | No. It cannot name the setting, or give the good file back. The disk keeps a copy of the file. |
| `init` records the layout in `secrets/` | No. People edit the file between `init` and the first start, which is harmless. `enrol` asks the disks, or else a running node. |
| The disk alone | Not enough: a replaced node and a gateway have no disk. A hash of the ground's layout is in the handshake's prologue, so such a node cannot join. |

An empty disk remembers only once it has joined its shard. Otherwise a node that was started once with the wrong file would reject the right one for ever.
The hash leaves planes out, since nodes learn of a new plane at different times. So a plane's own replica count is guarded only by disks and commands.

The first test of a bad `tokens.yaml` spoilt the file a moment before the node had opened its API, and the node exited. That race showed that the tokens
needed the same treatment as the federation file.

## What the golden data caught

Its first run failed. `gob` names a type by its package's path, so the commit that only moved packages had made the release's snapshots unreadable. No other test saw it.
