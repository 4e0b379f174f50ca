# A top-up counts once

## The problem

A home remembers the key of each top-up, and that was taken to be enough. Tried from outside, a repeat was credited twice in three ways, each of which lost the key:

- The manual moves a subscriber by deleting it at one home and creating it at another.
- A backup of format 1 has balances and no keys.
- The console kept an unanswered top-up's key in the page's memory, and then offered another node's console.

The console also erred the other way. It found the key again by subscriber and amount, so a later payment of the same amount was taken for the repeat, and added nothing.

## Options

| case | option | outcome |
|---|---|---|
| Another home | Ask every home about the key at each top-up | Not built. One silent home would stop everybody's top-ups. |
| | Fetch the keys from every other home at each creation | Not built. It adds a round to every import, for a rare case. |
| | The search that a creation makes anyway also names homes where the IMSI was deleted and left keys. Only those are asked. | Chosen. An import makes no more calls. |
| Old backup | Refuse every unknown key | It refuses new payments for ever. |
| | Refuse for some days | A timer would decide a bill. |
| | The payer says when it was paid, and the file says from when keys are known | Chosen. The operator lifts it, since only they know when their payment system has stopped repeating. |
| Console | Ask whether this is a repeat or a new payment | The clerk cannot know. |
| | The page owns the repeats, and whatever is typed is a new payment | Chosen. The box is emptied as it is sent, and takes no more for that subscriber until there is an answer. |

A backup of format 1 does not say when it ended. The line is drawn an hour after it began, or when the old federation stopped if that is sooner.

The unanswered top-ups go to another console in the address's fragment. A link could then have made an administrator's open console pay, so they count only beside a token, and are dropped when the token changes.

## No key is forgotten

A shard kept its last million keys, and a repeat of an earlier one was credited again. A backup also lacked the keys of deleted subscribers.

| option | outcome |
|---|---|
| Refuse top-ups once the table is full | A shard of 300,000 prepaid subscribers would stop taking money within two months. |
| Forget, and then demand `paid_at` later than what was forgotten | Every payment system that does not send it breaks on the day of the millionth top-up. |
| Keep a 4-byte fingerprint of each | A sixth of the memory, but a second format for moves and backups, and a small chance of refusing a real payment. |
| Move the key to a list of its subscriber's, and refuse that subscriber at 16,384 | Chosen. The bound is what one request can carry to another home. |

It costs 24 bytes a top-up for good: 1.2 GB a year over all homes, if two million subscribers pay twice a month. The latest million stay indexed, which is what catches one key used for two subscribers.

The console lost a payment when its clerk signed out, because the unanswered ones were dropped with the token. The browser now lists them too. They are not sent under the next token
by themselves, since a link could have put them there: an administrator presses Send.
