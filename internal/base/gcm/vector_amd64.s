#include "textflag.h"

// GHASH is computed as POLYVAL of the blocks with their bytes reversed: see RFC 8452, appendix A. The blocks
// of a group are each multiplied by their own power of the hash key, and their sum is reduced once.

#define FIRST_POWER 128 // H^1, in a hashKey. Each higher power is a block earlier.
#define ROUND_KEYS  144

#define KEY       AX
#define LAST_KEY  BX  // the last round key
#define LEFT      CX  // bytes at SRC
#define POWER     DX  // of the next block to hash
#define SRC       SI
#define DST       DI
#define ROUNDS    R10
#define SEALING   R11

// Y0 to Y3 are the key stream, and Y4 and Y6 are spare. Y5 is the text in hand.
#define LOW       Y7  // the three parts of a group's product
#define MIDDLE    Y8
#define HIGH      Y9
#define SUM       Y10 // the hash of the earlier groups, in its first block, until a block has taken it in
#define COUNTERS  Y11 // with their bytes reversed
#define REVERSE   Y12
#define MODULUS   Y13

DATA reverse<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reverse<>+8(SB)/8, $0x0001020304050607
GLOBL reverse<>(SB), RODATA|NOPTR, $16

// POLYVAL's polynomial, without its highest term.
DATA modulus<>+0(SB)/8, $1
DATA modulus<>+8(SB)/8, $0xc200000000000000
GLOBL modulus<>(SB), RODATA|NOPTR, $16

DATA oneAndTwo<>+0(SB)/8, $1
DATA oneAndTwo<>+16(SB)/8, $2
GLOBL oneAndTwo<>(SB), RODATA|NOPTR, $32

DATA twoAndTwo<>+0(SB)/8, $2
DATA twoAndTwo<>+16(SB)/8, $2
GLOBL twoAndTwo<>(SB), RODATA|NOPTR, $32

// The block that begins n bytes before the middle keeps the first n bytes of another.
DATA masks<>+0(SB)/8, $-1
DATA masks<>+8(SB)/8, $-1
GLOBL masks<>(SB), RODATA|NOPTR, $32

#define CLEAR_PRODUCT \
	VPXOR LOW, LOW, LOW;          \
	VPXOR MIDDLE, MIDDLE, MIDDLE; \
	VPXOR HIGH, HIGH, HIGH

// BEGIN follows the loading of KEY and ROUNDS.
#define BEGIN \
	LEAQ           (ROUNDS)(ROUNDS*1), LAST_KEY;          \
	LEAQ           ROUND_KEYS(KEY)(LAST_KEY*8), LAST_KEY; \
	VBROADCASTI128 reverse<>(SB), REVERSE;                \
	VBROADCASTI128 modulus<>(SB), MODULUS;                \
	VPXOR          SUM, SUM, SUM;                         \
	CLEAR_PRODUCT

// MIDDLE_ROUNDS does all the rounds but the first and the last.
#define MIDDLE_ROUNDS(ROUND, short) \
	CMPQ ROUNDS, $10;                                                         \
	JEQ  short;                                                               \
	ROUND(-208); ROUND(-192); ROUND(-176); ROUND(-160);                       \
short:                                                                        \
	ROUND(-144); ROUND(-128); ROUND(-112); ROUND(-96); ROUND(-80); ROUND(-64); \
	ROUND(-48); ROUND(-32); ROUND(-16)

#define BLOCK_ROUND(at) VAESENC at(LAST_KEY), X14, X14

// ENCRYPT_BLOCK encrypts X14.
#define ENCRYPT_BLOCK \
	VPXOR ROUND_KEYS(KEY), X14, X14;       \
	MIDDLE_ROUNDS(BLOCK_ROUND, blockOfTen); \
	VAESENCLAST (LAST_KEY), X14, X14

#define STREAM_STEP(OP, key) \
	VBROADCASTI128 key, Y4; \
	OP Y4, Y0, Y0; OP Y4, Y1, Y1; OP Y4, Y2, Y2; OP Y4, Y3, Y3

#define STREAM_ROUND(at) STREAM_STEP(VAESENC, at(LAST_KEY))

#define NEXT_COUNTERS(into) \
	VPSHUFB REVERSE, COUNTERS, into; \
	VPADDD  twoAndTwo<>(SB), COUNTERS, COUNTERS

// MULTIPLY adds Y5 times two powers to the product. A lone block has zeros for its second, so any bytes may stand for that power.
#define MULTIPLY(powers) \
	VMOVDQU    powers, Y4;                               \
	VPCLMULQDQ $0x00, Y4, Y5, Y6; VPXOR Y6, LOW, LOW;       \
	VPCLMULQDQ $0x01, Y4, Y5, Y6; VPXOR Y6, MIDDLE, MIDDLE; \
	VPCLMULQDQ $0x10, Y4, Y5, Y6; VPXOR Y6, MIDDLE, MIDDLE; \
	VPCLMULQDQ $0x11, Y4, Y5, Y6; VPXOR Y6, HIGH, HIGH

// ABSORB_LATER hashes Y5, which is not the first of its group.
#define ABSORB_LATER(powers) \
	VPSHUFB REVERSE, Y5, Y5; \
	MULTIPLY(powers)

// ABSORB hashes Y5, which may be the first of its group.
#define ABSORB(powers) \
	VPSHUFB REVERSE, Y5, Y5; \
	VPXOR   SUM, Y5, Y5;     \
	VPXOR   SUM, SUM, SUM;   \
	MULTIPLY(powers)

#define FOLD(from, into) \
	VPCLMULQDQ $0x10, MODULUS, from, Y6; \
	VPSHUFD    $0x4e, from, from;        \
	VPXOR      from, into, into;         \
	VPXOR      Y6, into, into

// REDUCE ends a group, by Montgomery reduction a word at a time.
#define REDUCE \
	FOLD(LOW, MIDDLE);         \
	FOLD(MIDDLE, HIGH);        \
	VEXTRACTI128 $1, HIGH, X6; \
	VPXOR        X6, X9, X10;  \
	CLEAR_PRODUCT

// APPLY turns some key stream into the output for the text in hand, and leaves the ciphertext in hand.
#define APPLY(stream, text) \
	VPXOR   text, stream, stream; \
	TESTL   SEALING, SEALING;     \
	JEQ     2(PC);                \
	VMOVDQA stream, text

#define CRYPT(at, stream, text) \
	VMOVDQU at(SRC), text; \
	APPLY(stream, text);   \
	VMOVDQU stream, at(DST)

#define ADVANCE(bytes) \
	ADDQ $bytes, SRC; \
	ADDQ $bytes, DST; \
	SUBQ $bytes, LEFT

#define LOAD_PIECE(bytes, bits, MOVE) \
	TESTL $bytes, LEFT; \
	JEQ   5(PC);        \
	SUBQ  $bytes, R12;  \
	MOVE  (R12), R9;    \
	SHLQ  $bits, R8;    \
	ORQ   R9, R8

// LOAD_PART reads the last 1 to 15 bytes into X5, padded with zeros. It touches no others.
#define LOAD_PART \
	XORL        R8, R8;              \
	LEAQ        (SRC)(LEFT*1), R12;  \
	LOAD_PIECE(1, 8, MOVBLZX);       \
	LOAD_PIECE(2, 16, MOVWLZX);      \
	LOAD_PIECE(4, 32, MOVL);         \
	VMOVQ       R8, X5;              \
	TESTL       $8, LEFT;            \
	JEQ         3(PC);               \
	VMOVQ       (SRC), X6;           \
	VPUNPCKLQDQ X5, X6, X5

#define STORE_PIECE(bytes, MOVE) \
	TESTL   $bytes, LEFT; \
	JEQ     5(PC);        \
	VMOVQ   X0, R8;       \
	MOVE    R8, (DST);    \
	ADDQ    $bytes, DST;  \
	VPSRLDQ $bytes, X0, X0

// func crypt(k *hashKey, rounds int, nonce *[12]byte, dst *byte, src, data []byte, tag *[16]byte, sealing bool)
TEXT ·crypt(SB), NOSPLIT, $0-89
	MOVQ    k+0(FP), KEY
	MOVQ    rounds+8(FP), ROUNDS
	MOVBLZX sealing+88(FP), SEALING
	BEGIN

	// The tag is masked with counter 1, and the text's counters begin at 2.
	MOVQ        nonce+16(FP), R8
	VMOVQ       (R8), X14
	MOVL        8(R8), R8
	BTSQ        $56, R8
	VPINSRQ     $1, R8, X14, X14
	VPSHUFB     X12, X14, X11
	VINSERTI128 $1, X11, COUNTERS, COUNTERS
	VPADDD      oneAndTwo<>(SB), COUNTERS, COUNTERS
	ENCRYPT_BLOCK

	// The associated data is short, so a group of it has at most two blocks.
	MOVQ data_base+56(FP), SRC
	MOVQ data_len+64(FP), LEFT
	JMP  dataLeft

dataPart:
	LOAD_PART
	JMP dataInHand

dataBlock:
	CMPQ    LEFT, $16
	JLT     dataPart
	VMOVDQU (SRC), X5

dataInHand:
	MOVL $16, R13
	JMP  hashData

moreData:
	CMPQ    LEFT, $32
	JLT     dataBlock

	// Its words have often just been written, and a wider load would wait for every earlier store.
	VMOVQ       (SRC), X5
	VPINSRQ     $1, 8(SRC), X5, X5
	VMOVQ       16(SRC), X6
	VPINSRQ     $1, 24(SRC), X6, X6
	VINSERTI128 $1, X6, Y5, Y5
	MOVL        $32, R13

hashData:
	LEAQ (FIRST_POWER+16)(KEY), POWER
	SUBQ R13, POWER
	ABSORB((POWER))
	REDUCE
	ADDQ R13, SRC
	SUBQ R13, LEFT

dataLeft:
	TESTQ LEFT, LEFT
	JGT   moreData

	MOVQ dst+24(FP), DST
	MOVQ src_base+32(FP), SRC
	MOVQ src_len+40(FP), LEFT

group:
	TESTQ LEFT, LEFT
	JEQ   lengths
	NEXT_COUNTERS(Y0)
	NEXT_COUNTERS(Y1)
	NEXT_COUNTERS(Y2)
	NEXT_COUNTERS(Y3)
	STREAM_STEP(VPXOR, ROUND_KEYS(KEY))
	MIDDLE_ROUNDS(STREAM_ROUND, streamOfTen)
	STREAM_STEP(VAESENCLAST, (LAST_KEY))
	CMPQ  LEFT, $128
	JLT   lastGroup
	CRYPT(0, Y0, Y5)
	ABSORB(16(KEY))
	CRYPT(32, Y1, Y5)
	ABSORB_LATER(48(KEY))
	CRYPT(64, Y2, Y5)
	ABSORB_LATER(80(KEY))
	CRYPT(96, Y3, Y5)
	ABSORB_LATER(112(KEY))
	REDUCE
	ADVANCE(128)
	JMP   group

	// The last group ends with the lengths, so its n blocks of text begin at the power n+1.
lastGroup:
	MOVQ LEFT, POWER
	NEGQ POWER
	ANDQ $-16, POWER
	LEAQ FIRST_POWER(KEY)(POWER*1), POWER
	CMPQ LEFT, $32
	JLT  lastBlock

lastVectors:
	CRYPT(0, Y0, Y5)
	ABSORB((POWER))
	VMOVDQA Y1, Y0
	VMOVDQA Y2, Y1
	VMOVDQA Y3, Y2
	ADDQ    $32, POWER
	ADVANCE(32)
	CMPQ    LEFT, $32
	JGE     lastVectors

lastBlock:
	CMPQ         LEFT, $16
	JLT          lastPart
	VEXTRACTI128 $1, Y0, X1
	CRYPT(0, X0, X5)
	ABSORB((POWER))
	VMOVDQA      X1, X0
	ADDQ         $16, POWER
	ADVANCE(16)

lastPart:
	TESTQ LEFT, LEFT
	JEQ   lengths
	LOAD_PART
	APPLY(X0, X5)
	LEAQ  masks<>+16(SB), R8
	SUBQ  LEFT, R8
	VPAND (R8), X5, X5
	ABSORB((POWER))
	STORE_PIECE(8, MOVQ)
	STORE_PIECE(4, MOVL)
	STORE_PIECE(2, MOVW)
	STORE_PIECE(1, MOVB)

lengths:
	VMOVQ   src_len+40(FP), X5
	VPINSRQ $1, data_len+64(FP), X5, X5
	VPSLLQ  $3, X5, X5
	VPXOR   SUM, Y5, Y5
	MULTIPLY(FIRST_POWER(KEY))
	REDUCE
	VPSHUFB X12, X10, X10
	VPXOR   X14, X10, X10
	MOVQ    tag+80(FP), R8
	VMOVDQU X10, (R8)
	VZEROUPPER
	RET

// func expandPowers(k *hashKey, rounds int)
TEXT ·expandPowers(SB), NOSPLIT, $0-16
	MOVQ  k+0(FP), KEY
	MOVQ  rounds+8(FP), ROUNDS
	BEGIN
	VPXOR X14, X14, X14
	ENCRYPT_BLOCK

	// POLYVAL's key is GHASH's, reversed and multiplied by x.
	VPSHUFB X12, X14, X14
	VPSHUFD $0xff, X14, X0
	VPSRAD  $31, X0, X0
	VPAND   X13, X0, X0
	VPSRLQ  $63, X14, X1
	VPSLLDQ $8, X1, X1
	VPADDQ  X14, X14, X5
	VPXOR   X1, X5, X5
	VPXOR   X0, X5, X5
	LEAQ    FIRST_POWER(KEY), POWER
	VMOVDQU X5, (POWER)
	VMOVDQA X5, X14

higher:
	MULTIPLY(Y14)
	REDUCE
	VMOVDQA X10, X5
	SUBQ    $16, POWER
	VMOVDQU X5, (POWER)
	CMPQ    POWER, KEY
	JNE     higher
	VZEROUPPER
	RET

// func subWord(w uint32) uint32
TEXT ·subWord(SB), NOSPLIT, $0-12
	MOVL             w+0(FP), AX
	VMOVD            AX, X0
	VPBROADCASTD     X0, X0
	VAESKEYGENASSIST $0, X0, X0
	VMOVD            X0, AX
	MOVL             AX, ret+8(FP)
	RET

// func hasVAES() bool
TEXT ·hasVAES(SB), NOSPLIT, $0-1
	MOVL  $7, AX
	XORL  CX, CX
	CPUID
	BTL   $9, CX
	SETCS ret+0(FP)
	RET
