# Plans are set in one place

## The problem

The API sent a plan to every home at once. Two desks that set one plan through different ground cores left the homes different for good, in 20 of 20 tries, and `status` said that all was well.
A node that died halfway did the same. The CLI also read a plan, changed a field and wrote it back, so two desks that changed different fields lost one.

## Options

| option | verdict |
|---|---|
| The latest wall-clock time wins at each home | It settles races, but a clock decides, and a request that dies halfway still leaves the homes apart. |
| Two-phase commit over the homes | One silent home blocks all, and an abandoned lock needs a timer. |
| Version at the first home, and the API copies it to the rest | Right in a race. After a death somebody must notice, and repair. |
| The first home feeds the others | Chosen. Homes already keep a durable, ordered feed to each ground shard, so this is one more kind of entry and no new mechanism. |

The API only waits until each home shows the revision. Merging the given fields happens in the first home's log entry.

## What it costs

No plan can change while the first home shard is down. Before, the change reached the others and answered 503, which is how they came to differ.

Homes that an earlier release left different are not mended by themselves, since nobody knows which was meant. `status` compares a digest, and setting the plan again feeds it even if nothing changes at the first home.
