# Figures from earlier commits

These were measured when each part was built, and stood in the manual. They have not been measured again since, so take them as orders of magnitude.
[docs/performance.md](../docs/performance.md) has the current ones.

## The mesh

On the simulated network at the lab's default delays, worst seed (`go test -v ./internal/network/mesh`). With two legs none of these
faults loses a frame, and no frame takes more than 45 ms, against 28 with no fault:

| fault | data lost |
|---|---|
| A replica or a whole site dies, or a replica pauses | 85 ms |
| A feeder is cut, one way or both | 95 ms |
| One node is cut from all other cores, one way or both | 95 ms |
| A feeder loses 5% or 30%, or is off for 60 ms in every 120 | 60 ms |
| A feeder is capped at under half of the load | 85 ms |
| A relay dies, or its feeder or the crosslinks are cut | none |

Two faults, together or 100 ms apart, lose at most 140 ms of a call. With one leg, the longest silence is:

| fault | silence |
|---|---|
| A replica is killed or paused, or one or two planes lose their feeders | 138 ms |
| A relay dies | 181 ms |
| 39 of 40 planes lose their feeders | 198 ms |
| A feeder is cut, with 3% loss everywhere or with 200 ms round trips | 217 ms |
| A feeder cut and a dead replica at once | 278 ms |

Time until a message and its answer get through, when only one line of links is left among 46 cores: 0.9 s with 2 relays,
1.1 s with 6, and 3.1 s with 39, where a round trip takes 1.3 s.

An 83-byte frame takes 87.8 bytes of a busy feeder, reports and probes included. An idle node sends 2.3 datagrams a second for each
peer, relaying included. That is the same with 46 cores and with 300.

| link (simulated) | `Bulk` from a standing start | effect on frames |
|---|---|---|
| 50 ms round trip | 82 MB/s over 1.5 s | |
| 200 ms round trip, 3% loss | 5.0 MB/s over 6 s | |
| 20 Mbit/s, 50 ms round trip, 30 calls | 16 Mbit/s | at most 26 ms later |
| 20 Mbit/s, 200 ms round trip, 3% loss, 30 calls | 15 Mbit/s | at most 64 ms later |

Costs on a 32-core AMD EPYC virtual machine with other work running (`go test -run - -bench . ./internal/network/mesh ./internal/base/udp`):

| | cost |
|---|---|
| An 84-byte frame, both ends, without the socket | 80 ns bundled, 690 ns alone; no allocation |
| Relaying a full datagram, without the socket | 75 ns |
| Picking a replica | 3 ns |
| A handshake, both ends | 0.8 ms |
| Messages over loopback | 225 MB/s |
| A loop turn with no traffic | 20 to 35 µs of CPU, or 47 to 74 with a plain blocking wait |
| A datagram through the kernel, both ends | about 4 µs alone, 0.3 µs in a run of one size to one peer |

## Replication

Three replicas in one process, with channels for a network and one ext4 disk, on a 32-core EPYC virtual machine that was
busy with other work. `go test ./internal/replica/store -run XXX -bench . -benchtime 3s`:

| measure | result |
|---|---|
| 100-byte entries, one at a time | 2,100/s (0.47 ms each) |
| 100-byte entries, 256 in flight | 40,000/s |
| 64 KiB entries, 32 in flight | 169 MB/s |
| A log write while a 1 GiB snapshot is written | p50 0.3 ms, p99 2.2 ms, max 20 ms |
| An idle replica | 0.3% of a core, 8 goroutines |

In simulated time, a dead leader's successor has a quorum after 0.61 s with 0.5 ms round trips, and after 1.3 s with 200 ms
ones: `go test ./internal/replica -run Outlasts -v`.

## The simulation

| how often | what happens |
|---|---|
| 1 of 20,000 ordinary seeds, at commit 4eaf321 | A phone that lies tells its sender that packets were lost, and its home that it took them. The sender is overdrawn. |
| 8 of 12,500 loaded seeds, at commit b1d2345 | A gateway node is killed with its machine, mostly while it or its way to the anchor is overloaded, stalled or cut. That leaves more than 100 ms unbilled. |

Of seeds 1 to 20,000, one failed at commit 4eaf321, by a bug that is fixed.

## The sky

| on three processors of a shared Xeon virtual machine | |
|---|---|
| `baton sky report --satellites oneweb.tle --cells … --stations …`: a day of 645 satellites over 250,000 cells and 44 stations at random | 35 s, 0.9 GB |
| A plane's leader, with 250,000 cells over the United States: its first plan | up to 10 s of processor time; 500 MB, or 800 MB just after a change of sky |
| `go test -v ./internal/model/sgp4`: the worst of the published near-Earth positions (AIAA 2006-6753) | 0.007 mm off |

Two scenarios fly them at speed 20, with one node a core, until every phone has changed core at least three times. These runs shared a 32-core EPYC virtual machine
with other work. With one node a core, a stall of the machine drops calls.

| `baton lab run scenarios/…` | run | phones, calls | handovers | calls dropped | frames lost | voice gap p50 / p99 / max |
|---|---|---|---|---|---|---|
| `tidewater-sky.yaml` | 65 s | 1,700, 187 | 6,572 | 0 | 0 | 6.7 / 54 / 69 ms |
| `low-sky.yaml` | 280 s | 2,100, 231 | 29,027 | 0 | 0 | 3.5 / 53 / 66 ms |

## The 5G interfaces

The 49 responses of those tests, of 16 kinds, were validated once against 3GPP's OpenAPI files, TS 29.509 V18.3.0 and TS 29.503 V18.4.0, with Python's `jsonschema`:
status, content type, required headers and body all conform. Releases 15 to 17 accept the same bodies, but do not list some of the refusals' statuses. The files are 3GPP's and are not in this repository.

One connection with 64 streams (`h2load -n 9000 -c 1 -m 64`) got 4,700 Nudm vectors a second, at 14 ms each, from two homes of three replicas holding 4 million subscribers, all on one 32-core EPYC virtual machine.

## Commands, with 4 million subscribers

Times of the commands on the default federation (15 nodes, 2 homes of 3 replicas, fsync on), all on one 32-core AMD EPYC virtual
machine that had other work. The file has 400 MB, with `op` for keys. Each figure is one run under `time`, but for the first two rows: those are the range of three runs on an idle machine of that kind.

| command | time |
|---|---|
| `subscriber import` | 21 to 22 s on 0.4.0. On 3 processors, 400,000 rows take 7 s, nearly twice what they did before each create was claimed. |
| `backup`, `restore` | 10 to 12 s, and 12 to 14 s. The backup has 424 MB. |
| `subscriber import --check`, `subscriber export` | 7.0 s, 11.6 s |
| `status`, `subscriber show`, `subscriber bar`, `plan set` | Under 40 ms |
| `subscriber list PREFIX`, scanning everybody | 80 ms |
| `restart` of all nodes, `replace` of a home's node, `up` from disk | 18.3 s, 1.8 s, 3.1 s |

A home's node with 2 million subscribers holds 0.9 GB, and 1.3 GB at the peak of an import.

An import, an export or a backup may run during a storm. A change of plan costs a live call a frame or two.

`go test ./test/operator` runs these procedures against real processes, with 30 calls up during the maintenance.
`go test ./test/operator -run BackupTaken -timeout 20m -args -backed-up 400000` restores a backup that was taken among changes, and among deaths of leaders.

## Billing

A million records from two homes, on a 32-core AMD EPYC virtual machine, by `go test ./test/operator -run xxx -bench Billing -benchtime 1x`:

| CSV | JSON Lines | Parquet | PostgreSQL 15 |
|---|---|---|---|
| 1.8 s | 2.2 s | 1.3 s | 3.9 s |

## Sites

Each write waits for a round trip to the nearest other site. A ground cell's phones are also served by replicas at other sites.

`scenarios/spread-cost.yaml`, with and without `--set federation.spread=false`: 2,000 phones and 200 calls for 20 s, with 10 ms between sites. Each figure is from one
run on a 32-core AMD EPYC virtual machine that was busy with other work. Times are the median and the 99th percentile, in ms.

| | ground cell, one site | ground cell, spread | under a plane, one site | under a plane, spread |
|---|---|---|---|---|
| Attach | 49, 62 | 177, 207 | 165, 276 | 216, 378 |
| Revocation | 27, 29 | 85, 88 | 58, 60 | 80, 81 |
| Voice delay | 5.6, 7.1 | 6.3, 16.6 | 31.6, 33.2 | 31.7, 33.3 |
| Data delay | 5.9, 7.6 | 15.6, 17.3 | 32.0, 33.9 | 32.0, 34.0 |
| Bytes between ground nodes at different sites | 0.1 MB | 3.8 MB | 0.1 MB | 2.5 MB |

The lab lets a phone's radio and a gateway reach every site directly, so the last row leaves out the backhaul of a real cell. About two thirds of this cell's 83 MB of radio
traffic would cross it.

### What a loss costs

The same machine, one run each. `scenarios/site-failover.yaml` takes the site of the home, the anchor, a cell and the first gateway from 5,000 phones as they attach, move and are barred.

| | the site dies | the site is cut off, and runs on |
|---|---|---|
| Calls dropped, of 300 | 0 | 0 |
| Attach: 99th percentile, slowest | 1.2 s, 1.8 s | 1.4 s, 3.5 s |
| A bar that is sent 50 ms after the loss | 0.8 s | 1.1 s |

With a site's processes frozen, `baton backup` and `baton billing export` of a few subscribers each took 0.8 s. In network namespaces, a SIP call lost 5 of 800 frames and a
10 Mbit/s download kept its rate, through the loss of their site and gateway and a repair: `go test ./test/tunnel -run TheirSite -v`, as root.

## Subscribers' histories

On a shared 32-core Xeon virtual machine:

| | measured | by |
|---|---|---|
| A history by its number, among a million subscribers | 35 to 150 ms | The run below, with `--set subscribers=1000000` |
| Processor time in a minute with a storm | 0.9% of all nodes', and 2.3% of the homes' | Profiles of `scenarios/one-storm.yaml` |
| A week of the busiest shard: 100,000 attached phones, 30% of them with usage | 5.9 GB in each replica | `go test ./internal/history/eventstore -run xxx -bench AWeek` |
| One subscriber's whole week from that, with the files cached | 74 ms | The same |

## Texts

`baton lab run scenarios/texts.yaml --out out` has native phones send 1,050,000 texts at 10,000 a second, through three storms, two cut-off planes and four killed leaders. On ten processors of a Xeon all arrive, once and in order.
Half are saved within 80 ms, and delivered within 270 ms. With `--set texts_per_s=10000`, `one-storm` still takes 7.8 s and drops no call, and its longest gap grows from 9–13 ms to 13–19 ms.
A text between idle standard UEs costs their edge about 0.7 ms of processor time. A busy edge delivers only 50 SMS a second, and the rest wait for its calls and handovers. It takes those that its UEs send as they come.

## TCP through a phone and a gateway

`go test ./test/tunnel -run '^$' -bench TCP -benchtime 1x -count 1` times one uncapped TCP stream each way, standing still and through ten handovers.
No link has any delay, so that shows what the packet path can carry, and not what TCP would make of a satellite's round trip.
Performance has this release standing still. These are two runs of an earlier one, with every process on 8 processors of a shared AMD EPYC virtual machine. Two of the tour's stops are at the ground core, where the path is one hop shorter.

| Gbit/s | standing still | through ten handovers |
|---|---|---|
| Upload | 2.6, 2.8 | 2.7, 2.9 |
| Download | 2.7, 2.8 | 2.4, 3.0 |

## Re-homing

Each giver moves about 32,000 subscribers a second, and a round takes about 8 s more. In `baton lab run scenarios/rehome.yaml`, on ten processors, half a million move beside a storm of 25,000 phones, and the longest silence is 47 ms.
