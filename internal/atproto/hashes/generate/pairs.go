package main

import (
	"crypto/sha256"

	"github.com/mmcloughlin/avo/attr"
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // as avo is meant to be used
	"github.com/mmcloughlin/avo/reg"
)

const paddedBytes = 2048

// chain is one message's registers, in the order of words that the SHA instructions want.
type chain struct {
	abef, cdgh reg.VecVirtual
	schedule   [4]reg.VecVirtual
	sum, block Mem
}

func (e emitter) compressPair(constants, bigEndian Mem) {
	h := rootsOfPrimes(8, 2)
	initial := e.table("initialPair", []uint32{h[5], h[4], h[1], h[0], h[7], h[6], h[3], h[2]})
	reversed := e.table("reversed", []uint32{0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203})

	e.Function("compressPair")
	e.Attributes(attr.NOSPLIT)
	e.Pragma("noescape")
	e.Doc("compressPair hashes two padded messages of so many blocks. Each runs while the other waits for its last round.")
	e.SignatureExpr("func(sums *[2][32]byte, padded *[2][2048]byte, blocks uint64)")
	load := func(name string) reg.Register { return e.Load(e.Param(name), e.GP64()) }
	sums, padded, blocks := load("sums"), load("padded"), load("blocks")
	var chains [2]chain
	for i := range chains {
		chains[i] = chain{abef: e.XMM(), cdgh: e.XMM(), sum: Mem{Base: sums, Disp: i * sha256.Size}, block: Mem{Base: padded, Disp: i * paddedBytes}}
		e.VMOVDQU(initial, chains[i].abef)
		e.VMOVDQU(initial.Offset(16), chains[i].cdgh)
	}

	e.Label("block")
	for _, c := range chains {
		e.VMOVDQU(c.abef, c.sum)
		e.VMOVDQU(c.cdgh, c.sum.Offset(16))
	}
	for step := range 16 {
		for i := range chains {
			e.fourRounds(&chains[i], step, constants, bigEndian)
		}
	}
	for _, c := range chains {
		e.VPADDD(c.sum, c.abef, c.abef)
		e.VPADDD(c.sum.Offset(16), c.cdgh, c.cdgh)
	}
	e.ADDQ(U8(sha256.BlockSize), padded)
	e.DECQ(blocks)
	e.JNZ(LabelRef("block"))

	for _, c := range chains {
		for i, join := range []func(...Op){e.VPUNPCKHQDQ, e.VPUNPCKLQDQ} {
			half := e.XMM()
			join(c.abef, c.cdgh, half)
			e.VPSHUFB(reversed, half, half)
			e.VMOVDQU(half, c.sum.Offset(16*i))
		}
	}
	e.RET()
}

func (e emitter) fourRounds(c *chain, step int, constants, bigEndian Mem) {
	if step < len(c.schedule) {
		c.schedule[step] = e.XMM()
		e.VMOVDQU(c.block.Offset(16*step), c.schedule[step])
		e.VPSHUFB(bigEndian, c.schedule[step], c.schedule[step])
	} else {
		words, last, seventh := c.schedule[step%4], c.schedule[(step-1)%4], e.XMM()
		e.SHA256MSG1(c.schedule[(step-3)%4], words)
		e.VPALIGNR(U8(4), c.schedule[(step-2)%4], last, seventh)
		e.VPADDD(seventh, words, words)
		e.SHA256MSG2(last, words)
	}
	e.VPADDD(constants.Offset(16*step), c.schedule[step%4], reg.X0)
	e.SHA256RNDS2(reg.X0, c.abef, c.cdgh)
	e.VPSHUFD(U8(0x0e), reg.X0, reg.X0)
	e.SHA256RNDS2(reg.X0, c.cdgh, c.abef)
}
