/* One phone's uplink to three others. It follows internal/phone/flowaccount.go and internal/usage/billing/receipts.go.
 * The home has room for one receipt, and the phone for one flow besides its shelf. Every packet is one unit, and may be
 * lost. A receiver's count, once made, may reach the sender or the home at any time, in any order and any number of times. */
#include "check.h"

bit only_delivered, all_billed;

#define R_REFUSE   1 /* breaks only_delivered: a full table refuses a new receipt, and forgets none */
#define R_GREATER  2 /* breaks only_delivered: the bill is the greater of the two figures, and not their sum */
#define R_SHELF    3 /* breaks only_delivered: a flow that is taken up again goes on from its old books */
#define R_SUM      4 /* breaks all_billed: the sender reports the sum of its receipts */

#define RECEIVERS 3
#ifndef PACKETS
#define PACKETS 5
#endif
#define NONE 9

byte took[RECEIVERS], delivered, n;

/* The sender. */
byte inUse = NONE, flowSent[RECEIVERS], flowTaken[RECEIVERS], sent, sum;

/* The home. */
byte rowFor = NONE, row, receipted, confirmed, cap;

#define TAKEN (KEPT(R_GREATER) -> max(receipted, confirmed) : receipted + confirmed)
#define BILL min(TAKEN, cap)

inline turnTo(r) {
	when(inUse != r && inUse != NONE && !KEPT(R_SHELF), flowSent[inUse] = 0; flowTaken[inUse] = 0; printf("the books of %d are dropped\n", inUse));
	inUse = r; sent++; flowSent[r]++
}

inline hear(r, bytes) {
	n = min(bytes, flowSent[r]);
	when(n > flowTaken[r], sum = sum + n - flowTaken[r]; flowTaken[r] = n)
}

inline receipt(r, bytes) {
	when(rowFor == NONE || rowFor != r && !KEPT(R_REFUSE), rowFor = r; row = 0);
	when(rowFor == r && bytes > row, receipted = receipted + bytes - row; row = bytes)
}

inline receiver(r) {
	if
	:: d_step { sent < PACKETS -> turnTo(r); took[r]++; delivered++; printf("%d takes a packet\n", r) }
	:: d_step { sent < PACKETS -> turnTo(r); printf("a packet for %d is lost\n", r) }
	:: atomic { inUse == r && took[r] -> select(n : 1 .. took[r]); d_step { printf("the sender hears that %d took %d\n", r, n); hear(r, n); n = 0 } }
	:: atomic { took[r] -> select(n : 1 .. took[r]); d_step { printf("the home hears that %d took %d\n", r, n); receipt(r, n); n = 0; promise(only_delivered, BILL <= delivered) } }
	fi
}

#define ANSWERED (flowTaken[0] + flowTaken[1] + flowTaken[2])

init {
	do
	:: receiver(0) :: receiver(1) :: receiver(2)
	:: d_step {
		cap = sent; when(KEPT(R_SUM), confirmed = sum); printf("the home hears of %d sent, and a sum of %d\n", sent, sum);
		promise(only_delivered, BILL <= delivered);
		promise(all_billed, BILL >= ANSWERED)
	}
	od
}
