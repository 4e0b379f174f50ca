#include "funcdata.h"

// The vDSO is C, and checks no stack. So it runs in this function's frame, for which Go has made room: a hardened kernel's may probe a whole page.
// A signal that comes meanwhile runs on its own stack, and Go preempts no code that it does not know.

// func callVDSO(function, clock uintptr, ts *unix.Timespec) int32
TEXT ·callVDSO(SB), 0, $8192-28
	NO_LOCAL_POINTERS
	MOVQ function+0(FP), AX
	MOVQ clock+8(FP), DI
	MOVQ ts+16(FP), SI
	MOVQ SP, R12 // C keeps this
	ADDQ $8192, SP
	ANDQ $-16, SP
	CALL AX
	MOVQ R12, SP
	MOVL AX, ret+24(FP)
	RET
