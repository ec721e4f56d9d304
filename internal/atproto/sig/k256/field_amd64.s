//go:build !purego

#include "textflag.h"

// ROW adds x times a word of y to t0..t3, and puts the top of the sum in t4. The sum fits those five words.
#define ROW(offset, t0, t1, t2, t3, t4) \
	MOVQ  offset(DI), DX \
	XORQ  t4, t4         \
	MULXQ 0(SI), AX, BX  \
	ADCXQ AX, t0         \
	ADOXQ BX, t1         \
	MULXQ 8(SI), AX, BX  \
	ADCXQ AX, t1         \
	ADOXQ BX, t2         \
	MULXQ 16(SI), AX, BX \
	ADCXQ AX, t2         \
	ADOXQ BX, t3         \
	MULXQ 24(SI), AX, BX \
	ADCXQ AX, t3         \
	ADOXQ BX, t4         \
	ADCQ  $0, t4

// CANCEL turns a word of L into that of M. BX is what the lower words of M * c carry into it, at most c.
#define CANCEL(word) \
	XORL  CX, CX     \
	SUBQ  BX, word   \
	SETCS CX         \
	IMULQ DI, word   \
	MULXQ word, AX, BX \
	ADDQ  CX, BX

// The prime is p = 2^256 - c, and x * y = H * 2^256 + L. Let M * c = q * 2^256 + L, with M below 2^256.
// Then (x * y + M * p) / 2^256 = H + M - q. That is Montgomery's product, and is below 2p.
//
// func mul(z, x, y *fp.Element)
TEXT ·mul(SB), NOSPLIT, $0-24
	CMPB ·hasADX(SB), $0
	JEQ  library
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DI

	MOVQ  0(DI), DX
	MULXQ 0(SI), R8, R9
	MULXQ 8(SI), AX, R10
	ADDQ  AX, R9
	MULXQ 16(SI), AX, R11
	ADCQ  AX, R10
	MULXQ 24(SI), AX, R12
	ADCQ  AX, R11
	ADCQ  $0, R12
	ROW(8, R9, R10, R11, R12, R13)
	ROW(16, R10, R11, R12, R13, R14)
	ROW(24, R11, R12, R13, R14, R15)

	MOVQ  $0x1000003d1, DX        // c
	MOVQ  $0xd838091dd2253531, DI // its inverse, modulo 2^64
	IMULQ DI, R8
	MULXQ R8, AX, BX
	CANCEL(R9)
	CANCEL(R10)
	CANCEL(R11)

	// M - q is not negative. H is added, with a fifth word in CX.
	XORL CX, CX
	SUBQ BX, R8
	SBBQ $0, R9
	SBBQ $0, R10
	SBBQ $0, R11
	ADDQ R12, R8
	ADCQ R13, R9
	ADCQ R14, R10
	ADCQ R15, R11
	ADCQ $0, CX

	// The sum is p or more if adding c takes it to 2^256.
	MOVQ    R8, R12
	MOVQ    R9, R13
	MOVQ    R10, R14
	MOVQ    R11, R15
	ADDQ    DX, R12
	ADCQ    $0, R13
	ADCQ    $0, R14
	ADCQ    $0, R15
	ADCQ    $0, CX
	CMOVQNE R12, R8
	CMOVQNE R13, R9
	CMOVQNE R14, R10
	CMOVQNE R15, R11

	MOVQ z+0(FP), DI
	MOVQ R8, 0(DI)
	MOVQ R9, 8(DI)
	MOVQ R10, 16(DI)
	MOVQ R11, 24(DI)
	RET

library:
	JMP ·mulByLibrary(SB)
