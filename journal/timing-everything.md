# Timing every command and route

## The problem

Only the main job and a few bulk commands had ever been timed. Nobody knew which of the others grow with the federation.

## Method

`bench/timeall` has the lab run three ground cores and two planes, of three replicas, with 10 ms between sites. A tenth of the subscribers have sessions, with usage, texts and dropped calls.
It plays one script against that, restores its backup under `baton up`, and plays another. It takes the commands from the binary's shell completion and the routes from `/openapi.json`, and fails if its scripts lack one.
The console's and the 5G interfaces' routes are not in that description; the main ones are listed by hand.

    unshare -n sh -c 'ip link set lo up; go run ./bench/timeall -baton ./baton -subscribers 1000000'

Each figure is one run, on 10 processors of a busy 32-processor virtual machine, of a build without its profile.

## The worst three

With a million subscribers they were `subscriber export`, `backup` and `billing show`. All three had one cause. A leader answers a read only after a round trip to another site, each page waited for the one before, and two of the three read one home after another.

| command | before, s | after, s | change |
|---|---|---|---|
| `subscriber export` | 14.5 | 6.4 | It reads up to 16 homes side by side, a page from each in turn. Here there are three. |
| `backup` | 9.1 | 5.8 | It guesses where the next three pages begin, and reads them at once (`fanout.Pages`). |
| `billing show` | 4.3 | 0.6 | Both |

The phones make records all the time, and the quicker run reached its backup sooner. That backup had 28% fewer records, so the last two rows overstate their gains.
A search by prefix had the same form, and now passes over the rows that do not match at all homes at once.

| not chosen | why |
|---|---|
| Larger pages | A page is one turn of the leader's control loop, which grants wait behind. |
| A bound on a page's last row, so that any pages could be asked for at once | It needs a new parameter, and a level. A wrong guess costs only the pages discarded. |
| Always guess | On a thin link four pages would queue until each timed out. It guesses only while pages come within 250 ms. |

## What is left

- `billing forget` and `billing consumers` grow with the number of homes, as if each were asked in turn: 3.2 and 1.1 s with 30.
- `backup` takes 8.7 s with 30 small homes, and was not examined. It reads eight at a time, in five phases.
- `billing show` moves every unexported record to the client. The home should filter them.
- `credentials revoke` waits for a member key's grace, by design. Its 10.6 s, and the 20 s of `up`, are of 150 nodes on 10 processors.
- `status` takes 1.5 s whenever a shard is silent, since it waits out an election.

## Status among 300 cores

It had three waits in a row: 0.7 s to leave a first ground node that is dead, 1.5 s for a silent shard, and up to 2 s for each node's own API. It now finds a home's leader, which has links to all shards, and asks the nodes while that one gathers.
These are 300 cores of one node each, three of them homes, under TLS on 10 processors, with the two builds in turn.

| | before, s | after, s |
|---|---|---|
| All is well | 0.60, 0.66, 0.59 | 0.48, 0.47, 0.42 |
| Two planes are dead | 1.87, 1.85, 1.92 | 1.70, 1.81, 1.66 |
| And the first ground node and another plane are paused | 3.00, 2.86, 2.89 | 1.85, **3.00, 2.09** |

The likely cause of the last row was that a leader's answer came too late among 300 handshakes. Four homes are now asked before the rest. That row then took 1.83, 1.81 and 1.80 s, against 2.87, 2.69 and 2.60. The first took 0.69, 0.90 and 0.72 on a busier machine, against 1.30, 0.72 and 1.20.
The command takes 2 ms of a processor for each node, so with a thousand nodes its machine needs two processors or more.

## Every figure

In milliseconds. Those with `small` or `tiny` are of a federation that is the same in every column. `status --all` is with one plane stopped. A command that serves is timed until it says that it has started.

| | 100,000 subscribers | a million, before | a million | 100,000 in ten times the shards |
|---|---|---|---|---|
| `version` | 20 | 16 | 21 | 54 |
| `status` | 97 | 98 | 130 | 253 |
| `status --json` | 96 | 105 | 109 | 342 |
| `flight` | 22 | 22 | 29 | 968 |
| `console` | 20 | 17 | 22 | 41 |
| `partners` | 20 | 22 | 21 | 93 |
| `GET /healthz` | 1 | 1 | 1 | 7 |
| `GET /readyz` | 1 | 1 | 1 | 1 |
| `GET /metrics` | 4 | 3 | 7 | 8 |
| `GET /console/overview` | 1 | 1 | 2 | 4 |
| `GET /v1/whoami` | 1 | 1 | 1 | 1 |
| `GET /v1/status` | 66 | 72 | 75 | 99 |
| `GET /v1/status?brief=true` | 66 | 71 | 74 | 105 |
| `GET /v1/node` | 1 | 1 | 1 | 2 |
| `GET /v1/node/file` | 1 | 1 | 1 | 2 |
| `GET /v1/node/flight` | 1 | 1 | 1 | 3 |
| `GET /v1/node/targets` | 1 | 1 | 1 | 2 |
| `GET /v1/node/targets/stateless` | 1 | 1 | 1 | 1 |
| `GET /v1/partners` | 1 | 1 | 1 | 1 |
| `GET /v1/destinations` | 1 | 1 | 1 | 1 |
| `GET /v1/tokens/backup` | 1 | 1 | 1 | 2 |
| `subscriber drops` | 49 | 84 | 100 | 91 |
| `GET /v1/drops` | 27 | 34 | 35 | 47 |
| `GET /v1/subscribers/{imsi}` | 23 | 23 | 26 | 52 |
| `GET /v1/subscribers/{imsi}/session` | 89 | 96 | 95 | 124 |
| `subscriber show {imsi}` | 43 | 43 | 43 | 103 |
| `session show {imsi}` | 106 | 114 | 115 | 192 |
| `subscriber history {imsi}` | 72 | 73 | 72 | 177 |
| `subscriber history {number}` | 170 | 177 | 187 | 315 |
| `subscriber history {address}` | 119 | 122 | 129 | 240 |
| `GET /v1/history?imsi={imsi}` | 52 | 52 | 53 | 104 |
| `subscriber who-had {address}` | 69 | 72 | 79 | 161 |
| `GET /v1/addresses/{address}` | 49 | 55 | 56 | 74 |
| `subscriber emergencies` | 69 | 75 | 78 | 165 |
| `GET /v1/emergencies` | 50 | 55 | 57 | 74 |
| `subscriber list` | 47 | 41 | 48 | 101 |
| `subscriber list {number}` | 69 | 310 | 150 | 154 |
| `subscriber list 5` | 70 | 302 | 146 | 171 |
| `GET /v1/subscribers` | 26 | 24 | 26 | 33 |
| `GET /v1/subscribers?prefix=5` | 52 | 291 | 121 | 90 |
| `subscriber export exported.csv` | 686 | 14,509 | 6,448 | 805 |
| `billing show {imsi}` | 190 | 4,314 | 592 | 178 |
| `GET /v1/ledgers/{shard}/records` | 30 | 27 | 29 | 53 |
| `GET /v1/compact/ledgers/{shard}/records` | 27 | 26 | 27 | 43 |
| `backup backup` | 1,360 | 9,101 | 5,821 | 8,654 |
| `billing recover backup` | 278 | 3,928 | 3,727 | 399 |
| `billing export csv --consumer csv` | 336 | 2,958 | 2,509 | 1,318 |
| `billing export parquet --consumer parquet --format parquet` | 219 | 375 | 408 | 1,268 |
| `billing consumers` | 94 | 100 | 107 | 1,106 |
| `billing forget csv` | 243 | 262 | 275 | 3,158 |
| `billing forget parquet` | 169 | 183 | 218 | 3,268 |
| `PUT /v1/ledgers/{shard}/cursor` | 51 | 50 | 27 | 69 |
| `DELETE /v1/ledgers/{shard}/consumers/{consumer}` | 25 | 31 | 28 | 40 |
| `billing notify {webhook}` | 45 | 49 | 51 | 154 |
| `GET /v1/notices/{shard}` | 23 | 26 | 23 | 34 |
| `PUT /v1/notices/{shard}/cursor` | 24 | 30 | 26 | 69 |
| `POST /v1/backup-signatures` | 1 | 1 | 1 | 4 |
| `GET /v1/compact/homes/{shard}` | 24 | 24 | 25 | 34 |
| `GET /v1/compact/homes/{shard}/assignments` | 27 | 28 | 29 | 41 |
| `GET /v1/compact/homes/{shard}/backup` | 34 | 32 | 34 | 64 |
| `GET /v1/compact/homes/{shard}/notices/backup` | 24 | 24 | 25 | 34 |
| `GET /v1/compact/homes/{shard}/parcels` | 24 | 23 | 24 | 30 |
| `GET /v1/compact/homes/{shard}/subscribers` | 31 | 31 | 31 | 50 |
| `plan set gold --rate 2Mbit` | 204 | 155 | 150 | 226 |
| `plan set default --rate 20Mbit` | 180 | 135 | 131 | 242 |
| `plan list` | 45 | 50 | 50 | 107 |
| `plan destinations` | 18 | 29 | 29 | 60 |
| `plan delete gold` | 396 | 630 | 656 | 511 |
| `PUT /v1/plans/{name}` | 99 | 147 | 155 | 204 |
| `DELETE /v1/plans/{name}` | 387 | 421 | 520 | 498 |
| `PATCH /v1/plans/{name}` | 131 | 168 | 111 | 178 |
| `GET /v1/plans` | 25 | 26 | 26 | 35 |
| `subscriber import sims.csv --replace-keys` | 364 | 1,639 | 1,872 | 1,867 |
| `subscriber add {imsi} --msisdn 886000000001` | 248 | 352 | 333 | 480 |
| `POST /v1/subscribers` | 268 | 279 | 293 | 437 |
| `POST /v1/changes` | 105 | 115 | 115 | 224 |
| `subscriber set-plan {imsi} gold` | 122 | 189 | 201 | 206 |
| `subscriber set-balance {imsi} 5GB` | 95 | 140 | 153 | 181 |
| `subscriber top-up {imsi} 1GB` | 91 | 194 | 200 | 195 |
| `subscriber add-bundle {imsi} 1GB --days 1 --key a` | 122 | 145 | 154 | 190 |
| `subscriber set-postpaid {imsi}` | 96 | 190 | 205 | 215 |
| `subscriber fix-address {imsi}` | 93 | 144 | 153 | 201 |
| `subscriber unfix-address {imsi}` | 121 | 192 | 203 | 222 |
| `subscriber bar {imsi}` | 95 | 144 | 157 | 174 |
| `subscriber unbar {imsi}` | 92 | 193 | 203 | 221 |
| `subscriber delete {imsi}` | 94 | 104 | 105 | 156 |
| `PUT /v1/subscribers/{imsi}` | 195 | 206 | 210 | 310 |
| `PUT /v1/subscribers/{imsi}/plan` | 50 | 56 | 50 | 141 |
| `PUT /v1/subscribers/{imsi}/balance` | 49 | 51 | 54 | 92 |
| `POST /v1/subscribers/{imsi}/top-ups` | 73 | 75 | 73 | 95 |
| `POST /v1/subscribers/{imsi}/bundles` | 52 | 49 | 55 | 144 |
| `DELETE /v1/subscribers/{imsi}/balance` | 54 | 51 | 54 | 90 |
| `PUT /v1/subscribers/{imsi}/address` | 49 | 53 | 185 | 91 |
| `DELETE /v1/subscribers/{imsi}/address` | 49 | 52 | 74 | 147 |
| `POST /v1/subscribers/{imsi}/bar` | 74 | 73 | 55 | 91 |
| `POST /v1/subscribers/{imsi}/unbar` | 50 | 55 | 54 | 92 |
| `token create amf --role amf --network 208-93` | 52 | 47 | 61 | 690 |
| `token bind amf --network 208-94` | 45 | 40 | 59 | 604 |
| `token list` | 18 | 20 | 18 | 46 |
| `POST /nausf-auth/v1/ue-authentications` | 49 | 50 | 74 | 143 |
| `POST /nudm-ueau/v1/imsi-{imsi}/security-information/generate-auth-data` | 148 | 160 | 163 | 210 |
| `token revoke amf` | 49 | 46 | 75 | 603 |
| `application put weather 7000` | 69 | 64 | 85 | 126 |
| `PUT /v1/applications/{application}` | 29 | 30 | 29 | 34 |
| `token create weather --role texts` | 49 | 41 | 80 | 750 |
| `application list` | 44 | 41 | 46 | 126 |
| `GET /v1/applications` | 24 | 24 | 26 | 33 |
| `text send 7001 Hello --application weather` | 45 | 43 | 53 | 155 |
| `POST /v1/applications/{application}/texts` | 36 | 31 | 59 | 56 |
| `text mailbox {imsi}` | 75 | 63 | 66 | 183 |
| `GET /v1/subscribers/{imsi}/mailbox` | 50 | 48 | 48 | 92 |
| `GET /v1/applications/{application}/inbox?wait_seconds=5` | 26 | 24 | 25 | 34 |
| `text inbox weather` | 69 | 69 | 69 | 127 |
| `PUT /v1/applications/{application}/inbox/taken` | 50 | 51 | 29 | 67 |
| `text smpp weather` | 43 | 40 | 46 | 96 |
| `DELETE /v1/applications/{application}` | 25 | 26 | 58 | 59 |
| `application delete weather` | 44 | 43 | 61 | 104 |
| `DELETE /v1/subscribers/{imsi}` | 54 | 53 | 52 | 136 |
| `POST /v1/cores/{core}/moves` | 130 | 162 | 133 | 171 |
| `GET /v1/cores/{core}/moves` | 65 | 64 | 65 | 820 |
| `moves list plane-1` | 87 | 88 | 90 | 879 |
| `DELETE /v1/cores/{core}/moves?cells=1` | 66 | 68 | 67 | 168 |
| `moves withdraw plane-1 --all` | 214 | 215 | 224 | 1,142 |
| `PUT /v1/cores/{core}/drain` | 67 | 66 | 66 | 86 |
| `drain plane-1` | 153 | 157 | 161 | 399 |
| `init --from-backup backup` | 133 | 601 | 526 | 804 |
| `up` | 589 | 582 | 606 | 7,385 |
| `restore backup` | 573 | 4,088 | 4,626 | 6,016 |
| `apply --check` | 28 | 22 | 24 | 105 |
| `apply` | 51 | 46 | 54 | 374 |
| `pull` | 31 | 28 | 34 | 150 |
| `enrol` | 33 | 32 | 38 | 816 |
| `bundle plane-1` | 33 | 30 | 35 | 808 |
| `add-plane` | 107 | 90 | 128 | 1,662 |
| `credentials revoke plane-1.0.1` | 3,321 | 3,196 | 3,220 | 10,584 |
| `credentials renew plane-1.0.1` | 2,468 | 2,481 | 2,575 | 5,586 |
| `restart ground-1.0` | 3,148 | 3,664 | 3,669 | 4,586 |
| `replace ground-2.0.1` | 590 | 962 | 1,051 | 1,799 |
| `upgrade` | 260 | 171 | 133 | 4,747 |
| `upgrade finalise` | 81 | 96 | 79 | 941 |
| `upgrade phone-file` | 17 | 15 | 20 | 52 |
| `down plane-2` | 524 | 522 | 530 | 658 |
| `status --all` | 1,531 | 1,524 | 1,530 | 1,585 |
| `down` | 560 | 548 | 551 | 1,304 |
| `up --wait 2m` | 1,262 | 1,597 | 1,720 | 20,132 |
| `down --wait 2m` | 560 | 549 | 563 | 2,218 |
| `init --dir small --ground 3 --gnb 127.0.2.1` | 143 | 95 | 159 | 130 |
| `sky report --dir small` | 35 | 29 | 37 | 36 |
| `sky report tidewater` | 170 | 126 | 148 | 154 |
| `sky set ring --dir small` | 1,077 | 1,055 | 1,066 | 1,072 |
| `edge settings --dir small` | 19 | 15 | 22 | 20 |
| `edge --dir small` | 42 | 28 | 36 | 35 |
| `up --dir small` | 685 | 608 | 648 | 753 |
| `subscriber add {imsi} --dir small` | 58 | 56 | 60 | 64 |
| `gateway --dir small` | 32 | 37 | 44 | 42 |
| `phone sims.csv --dir small --at plane-1` | 70 | 169 | 192 | 89 |
| `down ground-1.0.0 ground-2.0.2 ground-3.0.1 plane-1.0.0 --dir small` | 42 | 40 | 51 | 48 |
| `node --dir small --name plane-1.0.0` | 34 | 31 | 41 | 47 |
| `lab run tiny.yaml` | 8,382 | 9,221 | 8,198 | 9,847 |
| `check tiny` | 34 | 28 | 34 | 31 |
| `plot tiny` | 16 | 17 | 21 | 21 |
| `repair site-1 --to site-4=127.0.0.1 --dir small` | 1,817 |  | 1,973 | 1,949 |
| `down --dir small` | 557 | 1,257 | 1,328 | 563 |

| not timed by itself | why |
|---|---|
| `billing load` | needs a PostgreSQL server |
| `POST /v1/compact/homes/{shard}/texts` | within backup |
| `subscriber add-stand-ins` | is an import, of as many as the federation file names |
| `POST /v1/compact/subscribers` | within subscriber import |
| `POST /v1/compact/changes` | within subscriber bar |
| `POST /v1/compact/homes/{shard}/load` | within restore |
| `POST /v1/compact/homes/{shard}/assignments` | within restore |
| `POST /v1/compact/homes/{shard}/notices/backup` | within restore |
| `POST /v1/compact/homes/{shard}/open` | within restore |
| `POST /v1/compact/texts` | within restore |
| `PUT /v1/node/file/publish` | within add-plane |
| `PUT /v1/node/documents` | within add-plane |
| `PUT /v1/node/tokens` | within token create |
| `PUT /v1/node/file` | only below level 4 |
| `PUT /v1/node/file/claim` | only below level 4 |
| `lab sweep` | is a lab run for each variant |
| `demo` | is a lab run of a fixed length |
| `lab echo` | runs for as long as it is told to |
