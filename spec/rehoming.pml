/* A subscriber changes homes in mid-session, amid handovers, aborts, profile changes, records and expiries.
 *
 * A shard is its log, so each step is one entry. A stream is a queue that may stand still for any time, which stands for
 * a partition or an election. lease.pml shows that a home logs an expiry only after the lease has ended, and losses.pml that
 * a stream's entries are applied once. The rules keep each core's dealings with "the home" in order, in both directions,
 * whichever shard that is. So what transfer.pml shows of one home holds of two. */

#include "check.h"

#define R_REMOVE        1  /* breaks one_home: the entry that sends the parcel removes the subscriber */
#define R_CARRY_ISSUED  2  /* breaks epoch_once: the parcel has the highest epoch issued, which may be above the owner's */
#define R_CARRY_BILLED  3  /* breaks billed_once: it has the records that were billed */
#define R_ALL_APPLIED   4  /* breaks in_order: a subscriber stays until every core has applied all that it was fed about it */
#define R_LEFT          5  /* breaks one_owner: the giver tells each core that holds the session to go by the taker's lease */
#define R_LEFT_AT_ONCE  6  /* breaks revocable: it does so in the entry that sends the parcel */
#define R_LEFT_BY_HOME  7  /* breaks one_owner: a core takes that word only from the home that it reports to */
#define R_ADOPTED       8  /* breaks in_order: the taker names itself to those cores before it feeds them anything else */
#define R_PARK          9  /* breaks agreed: it parks a core's reports until that core's marker has come through the giver */
#define R_AWAIT_MARKERS 10 /* breaks agreed: and does not give the subscriber on before then */
#define R_AWAIT_CLEARED 11 /* breaks one_owner: it takes nothing by expiry while a core may still go by the giver's lease */
#define R_FORWARD       12 /* breaks billed_once: the giver forwards usage through its log */

#ifndef HOMES
#define HOMES 3
#endif
#ifndef MOVES
#define MOVES (2 - (DROP == R_PARK))
#endif
#ifndef EVENTS
#define EVENTS 2 /* requests for a grant, profile changes, records and takings by expiry */
#endif
#define CORES 2
#define ROOM (2 * EVENTS + 4)

mtype = { OWN, STAGE, GRANTED, WAKE, UPDATE, DISMISS, LEFT, ADOPTED, /* a home's feed */
          ASK, ABORT, CONFIRM, RECORD, MARKER,                       /* a core's reports */
          PARCEL, CLEARED,                                           /* between homes, beside forwarded reports */
          Staged, Serving, Released };

#define AT(h, c) ((h) * CORES + (c))
#define LINK(from, to) links[(from) * HOMES + (to)]
chan feeds[HOMES * CORES] = [ROOM] of { mtype, byte, byte };  /* an epoch or a home, and a version or an epoch */
chan reports[HOMES * CORES] = [ROOM] of { mtype, byte };
chan links[HOMES * HOMES] = [ROOM + 2] of { mtype, byte, bit }; /* the bit is a core */
chan parked[CORES] = [ROOM] of { mtype, byte };

/* The subscriber, wherever it is. */
byte issued = 1, epoch = 1, grant, version;
bit owner, recordBilled;

typedef Home {
  bit has;
  unsigned wentTo : 2;
  unsigned unmarked : 2;  /* cores whose markers it awaits */
  unsigned untold : 2;    /* cores that it has yet to feed LEFT, without R_LEFT_AT_ONCE */
  unsigned toClear : 2    /* cores that it has fed LEFT */
}
Home homes[HOMES];
byte uncleared[HOMES * CORES];
bit expired[HOMES * CORES]; /* a core serves until the very moment at which this is logged */

typedef Held { mtype phase; unsigned at : 3; unsigned next : 3; unsigned profile : 3; unsigned home : 2; unsigned lessor : 2; bit asked }
Held held[CORES];

byte ticket; bit ticketFor; /* the phone's */
byte events, moves, highestIssued = 1, bills;
bit saved;

bit one_home, one_owner, epoch_once, billed_once, in_order, revocable, agreed;

byte i, n, x, y; bit core; mtype kind; /* scratch, and zero between steps */

#define holds(c) (c == owner || grant != 0)
#define serves(c) (held[c].phase == Serving && !expired[AT(held[c].lessor, c)])

/* A lease counts once its feed is applied. So only a home that a bar would reach, or that the subscriber is on its way to, may renew one. */
#define renewsBlindly(c) (held[c].phase == Serving && len(feeds[AT(held[c].lessor, c)]) == 0 && n == 1 && !homes[held[c].lessor].has)

inline check() {
  n = 0;
  for (i : 0 .. HOMES - 1) { n = n + homes[i].has }
  promise(one_home, n <= 1);
  promise(one_owner, !(serves(0) && serves(1)));
  promise(revocable, !KEPT(R_LEFT) || !KEPT(R_LEFT_BY_HOME) || !renewsBlindly(0) && !renewsBlindly(1));
  i = 0; n = 0; x = 0; y = 0; core = 0; kind = 0
}
#define step(guard, action) d_step { guard -> action; check() }

inline openGrant() {
  issued++; grant = issued;
  promise(epoch_once, issued > highestIssued);
  highestIssued = issued
}

inline completeGrant(h) {
  feeds[AT(h, owner)] ! DISMISS, epoch, 0;
  owner = !owner; epoch = grant; grant = 0
}

/* Home h applies the report (kind, x) of a core, or forwards it. */
inline apply(h) {
  if
  :: !homes[h].has -> when(kind != RECORD || KEPT(R_FORWARD), LINK(h, homes[h].wentTo) ! kind(x, core))
  :: homes[h].has && kind == ASK && core == owner && x == epoch && grant == 0 ->
    openGrant();
    feeds[AT(h, !core)] ! STAGE, grant, version;
    feeds[AT(h, core)] ! GRANTED, epoch, grant
  :: homes[h].has && kind == ABORT && core == owner && x == grant -> feeds[AT(h, !core)] ! DISMISS, grant, 0; grant = 0
  :: homes[h].has && kind == CONFIRM && x == grant -> completeGrant(h)
  :: homes[h].has && kind == RECORD && !recordBilled -> recordBilled = 1; bills++; promise(billed_once, bills == 1)
  :: else
  fi
}

inline tell(h, c) {
  when(KEPT(R_LEFT), feeds[AT(h, c)] ! LEFT(homes[h].wentTo, 0));
  homes[h].untold = homes[h].untold & ~BIT(c);
  homes[h].toClear = homes[h].toClear | BIT(c)
}

#define mayGive(h) (homes[h].has && moves < MOVES && homes[h].untold + homes[h].toClear == 0 && \
  (homes[h].unmarked == 0 || !KEPT(R_AWAIT_MARKERS)) && (len(feeds[AT(h, 0)]) + len(feeds[AT(h, 1)]) == 0 || !KEPT(R_ALL_APPLIED)))

inline give(h, to) {
  printf("home %d gives the subscriber to home %d\n", h, to); moves++;
  when(KEPT(R_REMOVE), homes[h].has = 0);
  when(!KEPT(R_CARRY_ISSUED), issued = max(epoch, grant));
  when(!KEPT(R_CARRY_BILLED), recordBilled = 0);
  homes[h].wentTo = to; homes[h].unmarked = 0;
  LINK(h, to) ! PARCEL, 0, 0;
  for (i : 0 .. CORES - 1) {
    do
    :: len(parked[i]) > 0 -> parked[i] ? kind, x /* no parcel has those */
    :: else -> break
    od;
    when(holds(i), homes[h].untold = homes[h].untold | BIT(i); when(KEPT(R_LEFT_AT_ONCE), tell(h, i)))
  }
}

inline fromHome(from, h) {
  LINK(from, h) ? kind, x, core; printf("home %d takes %e %d of core %d from home %d\n", h, kind, x, core, from);
  if
  :: kind == PARCEL ->
    homes[h].has = 1;
    for (i : 0 .. CORES - 1) {
      when(holds(i), uncleared[AT(h, i)]++;
        when(KEPT(R_ADOPTED), feeds[AT(h, i)] ! ADOPTED(from, 0); homes[h].unmarked = homes[h].unmarked | BIT(i)))
    }
  :: kind == CLEARED -> uncleared[AT(h, core)]--
  :: kind == MARKER && homes[h].has ->
    homes[h].unmarked = homes[h].unmarked & ~BIT(core);
    do
    :: len(parked[core]) > 0 -> parked[core] ? kind, x; apply(h)
    :: else -> break
    od
  :: else -> apply(h)
  fi
}

inline fromCore(h, c) {
  reports[AT(h, c)] ? kind, x; core = c; printf("home %d takes %e %d from core %d\n", h, kind, x, c);
  if
  :: (homes[h].unmarked & BIT(c)) != 0 && kind != RECORD && KEPT(R_PARK) -> parked[c] ! kind, x
  :: else -> apply(h)
  fi
}

inline hold(c, p, e, v, h) {
  held[c].phase = p; held[c].at = e; held[c].profile = v; held[c].home = h; held[c].lessor = h; held[c].next = 0; held[c].asked = 0
}

inline fromFeed(h, c) {
  feeds[AT(h, c)] ? kind, x, y; printf("core %d takes %e %d from home %d\n", c, kind, x, h);
  promise(in_order, kind == LEFT || kind == ADOPTED || held[c].phase == 0 || held[c].home == h);
  if
  :: kind == OWN -> hold(c, Serving, x, y, h)
  :: kind == STAGE -> hold(c, Staged, x, y, h)
  :: kind == LEFT && held[c].phase != 0 && (held[c].home == h || !KEPT(R_LEFT_BY_HOME)) -> held[c].lessor = x
  :: kind == ADOPTED -> promise(in_order, held[c].phase != 0); held[c].home = h; held[c].lessor = h; reports[AT(x, c)] ! MARKER, 0
  :: kind == GRANTED && held[c].phase == Serving && held[c].at == x -> held[c].next = y; held[c].asked = 0
  :: kind == WAKE && held[c].phase == Staged && held[c].at == x -> held[c].phase = Serving
  :: kind == UPDATE && held[c].phase != 0 -> promise(in_order, y >= held[c].profile); held[c].profile = y
  :: kind == DISMISS && held[c].at == x -> hold(c, 0, 0, 0, 0)
  :: else
  fi
}

inline changeProfile(h) {
  printf("home %d changes the profile\n", h); events++; version++;
  for (i : 0 .. CORES - 1) { when(holds(i), feeds[AT(h, i)] ! UPDATE(0, version)) }
}

/* The phone turns up at the other core, and its owner has no lease. */
inline takeByExpiry(h) {
  printf("home %d takes the session from core %d by expiry\n", h, owner); events++;
  if
  :: grant != 0 -> feeds[AT(h, !owner)] ! WAKE, grant, 0
  :: else -> openGrant(); feeds[AT(h, !owner)] ! OWN, grant, version
  fi;
  completeGrant(h)
}

/* Homes are alike, so the subscriber goes on to the next or back to the last. */
proctype Homes(byte h, other) {
  do
  :: step(mayGive(h) && (other == h + 1 || other + 1 == h), give(h, other))
  :: step(len(LINK(other, h)) > 0, fromHome(other, h))
  od
}

#define mine(p) (held[c].phase == p && held[c].home == h)
#define owns (homes[h].has && owner == c)
#define mustClear ((homes[h].toClear & BIT(c)) != 0)
proctype Pair(byte h, c) {
  do
  :: step(len(feeds[AT(h, c)]) > 0, fromFeed(h, c); when(len(feeds[AT(h, c)]) == 0, expired[AT(h, c)] = 0))
  :: step(len(reports[AT(h, c)]) > 0, fromCore(h, c))

  /* An expiry is logged only when it is of use, and is renewed as soon as it may be. That leaves a core the most time to serve. */
  :: step((homes[h].untold & BIT(c)) != 0 && homes[homes[h].wentTo].has, tell(h, c))
  :: step(mustClear, printf("home %d clears core %d\n", h, c); expired[AT(h, c)] = len(feeds[AT(h, c)]) > 0;
       homes[h].toClear = homes[h].toClear & ~BIT(c); LINK(h, homes[h].wentTo) ! CLEARED(0, c))
  :: step(events < EVENTS && owns && (uncleared[AT(h, c)] == 0 || !KEPT(R_AWAIT_CLEARED)), expired[AT(h, c)] = 1; takeByExpiry(h))
  :: step(events < EVENTS && owns, changeProfile(h))

  :: step(events < EVENTS && mine(Serving), printf("core %d saves the record\n", c); events++; saved = 1; reports[AT(h, c)] ! RECORD(0))
  :: step(events < EVENTS && mine(Serving) && !held[c].asked, printf("core %d asks for a grant\n", c); events++;
       when(held[c].next != 0, reports[AT(h, c)] ! ABORT(held[c].next); held[c].next = 0);
       held[c].asked = 1; reports[AT(h, c)] ! ASK(held[c].at))
  :: step(mine(Serving) && held[c].next != 0 && held[!c].phase == Staged && held[!c].at == held[c].next,
       printf("core %d releases\n", c); held[c].phase = Released; ticket = held[c].next; ticketFor = !c)
  :: step(mine(Staged) && ticketFor == c && ticket == held[c].at,
       printf("core %d activates\n", c); held[c].phase = Serving; reports[AT(h, c)] ! CONFIRM(ticket); ticket = 0; ticketFor = 0)
  od
}

/* Once nothing is on its way, nothing may be lost, stuck or out of date. */
inline atRest() {
  for (i : 0 .. HOMES * CORES - 1) { n = n + len(feeds[i]) + len(reports[i]) }
  for (i : 0 .. HOMES * HOMES - 1) { n = n + len(links[i]) }
  for (i : 0 .. HOMES - 1) { n = n + homes[i].untold + homes[i].toClear; when(homes[i].has, x = i) }
  if
  :: n == 0 && !(held[ticketFor].phase == Staged && held[ticketFor].at == ticket) ->
    promise(billed_once, bills == saved);
    promise(agreed, homes[x].has && homes[x].unmarked + uncleared[AT(x, 0)] + uncleared[AT(x, 1)] + len(parked[0]) + len(parked[1]) == 0);
    promise(agreed, held[owner].phase == Serving && held[owner].at == epoch && !held[owner].asked && held[owner].next == grant);
    promise(agreed, held[!owner].at == grant);
    for (i : 0 .. CORES - 1) { promise(agreed, !holds(i) || held[i].home == x && held[i].lessor == x && held[i].profile == version) }
  :: else
  fi
}

init {
  byte a, b;
  atomic {
    homes[0].has = 1;
    hold(0, Serving, 1, 0, 0);
    for (a : 0 .. HOMES - 1) {
      for (b : 0 .. CORES - 1) { run Pair(a, b) }
      for (b : 0 .. HOMES - 1) { when(a != b, run Homes(a, b)) }
    }
  }
  do
  :: step(true, atRest())
  od
}
