// Generate writes the assembly of package hashes into the current folder.
package main

import (
	"crypto/sha256"
	"math/big"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand" //nolint:revive // as avo is meant to be used
	"github.com/mmcloughlin/avo/reg"

	"driftwood.example/driftwood/internal/atproto/assembly"
)

const (
	vectorBytes = 64
	lengthSize  = 8

	// Predicates for VPCMPD.
	equal, less, notLess = U8(0), U8(1), U8(5)

	// Truth tables for VPTERNLOGD.
	parity   = U8(0x96)
	choice   = U8(0xca)
	majority = U8(0xe8)
)

// emitter writes SHA-256 as in FIPS 180-4, with a word of each of 16 messages in every register.
type emitter struct{ *build.Context }

func main() { assembly.Write(generate()) }

func generate() (map[string][]byte, error) {
	e := emitter{build.NewContext()}
	e.ConstraintExpr("!purego")
	initial, constants := e.table("initial", rootsOfPrimes(8, 2)), e.table("constants", rootsOfPrimes(64, 3))
	var order []uint32
	for word := range uint32(16) {
		order = append(order, 0x00010203+word%4*0x04040404)
	}
	bigEndian := e.table("bigEndian", order)
	e.compress(initial, constants, bigEndian)
	e.compressPair(constants, bigEndian)
	return assembly.Print(e.Context, "hashes", "sha256_amd64")
}

// messages has an item of each array for each lane.
type messages struct{ starts, lengths, offsets Mem }

func (e emitter) compress(initial, constants, bigEndian Mem) {
	e.Function("compress")
	e.Attributes(attr.NOSPLIT)
	e.Pragma("noescape")
	e.Doc("compress pads a message in each lane, and hashes so many blocks from its offset on. State must be as the call that ended at",
		"that offset left it, unless the offset is 0. Sums are right for the messages that have ended.")
	e.SignatureExpr("func(sums *[16][32]byte, state *[8][16]uint32, starts *[16]*byte, lengths, offsets *[16]uint32, blocks uint64)")
	load := func(name string) reg.Register { return e.Load(e.Param(name), e.GP64()) }
	state, end := Mem{Base: load("state")}, load("blocks")
	in := messages{starts: Mem{Base: load("starts")}, lengths: Mem{Base: load("lengths")}, offsets: Mem{Base: load("offsets")}}
	e.SHLQ(U8(6), end)

	beginning := e.K()
	e.VPCMPD(equal, in.offsets, e.everywhere(0), beginning)
	for i := range 8 {
		word := e.ZMM()
		e.VMOVDQU32(state.Offset(i*vectorBytes), word)
		e.VPBROADCASTD(initial.Offset(4*i), beginning, word)
		e.VMOVDQU32(word, state.Offset(i*vectorBytes))
	}
	done := e.GP64()
	e.XORQ(done, done)

	e.Label("block")
	schedule := e.loadBlocks(in, done, bigEndian)
	var words [8]reg.VecVirtual
	for i := range words {
		words[i] = e.ZMM()
		e.VMOVDQU32(state.Offset(i*vectorBytes), words[i])
	}
	for t := range 64 {
		if t >= len(schedule) {
			e.extend(&schedule, t)
		}
		words = e.round(words, schedule[t%16], constants.Offset(4*t))
	}

	e.Comment("A lane whose message has ended keeps its state.")
	running := e.K()
	e.VPCMPD(notLess, e.everywhere(-lengthSize), e.left(in, done), running)
	for i, word := range words {
		e.VPADDD(state.Offset(i*vectorBytes), word, word)
		e.VMOVDQU32(word, running, state.Offset(i*vectorBytes))
	}
	e.ADDQ(U8(sha256.BlockSize), done)
	e.CMPQ(done, end)
	e.JB(LabelRef("block"))
	e.storeSums(Mem{Base: load("sums")}, state, bigEndian)
	e.VZEROUPPER()
	e.RET()
}

func (e emitter) everywhere(word int32) reg.VecVirtual {
	scalar, out := e.GP32(), e.ZMM()
	e.MOVL(U32(word), scalar)
	e.VPBROADCASTD(scalar, out)
	return out
}

// left is the bytes of each message from the present block on, and negative past its end.
func (e emitter) left(in messages, done reg.GPVirtual) reg.VecVirtual {
	out, offset := e.ZMM(), e.ZMM()
	e.VMOVDQU32(in.lengths, out)
	e.VPSUBD(in.offsets, out, out)
	e.VPBROADCASTD(done.As32(), offset)
	e.VPSUBD(offset, out, out)
	return out
}

// loadBlocks reads a block of each lane, pads them, and transposes them. No byte past a message is read.
func (e emitter) loadBlocks(in messages, done reg.GPVirtual, bigEndian Mem) (rows [16]reg.VecVirtual) {
	// Both tables go by how many bytes a block lacks. One more than all means that its message ended earlier.
	const mostLacking = sha256.BlockSize + 1
	var maskWords []uint32
	for lacking := range mostLacking + 1 {
		mask := ^uint64(0) >> lacking
		maskWords = append(maskWords, uint32(mask), uint32(mask>>32))
	}
	paddingWords := make([]uint32, 33)
	paddingWords[16] = 0x80
	masks, padding := e.GP64(), e.GP64()
	e.LEAQ(e.table("masks", maskWords), masks)
	e.LEAQ(e.table("padding", paddingWords), padding)

	left, lacking, lacks := e.left(in, done), e.everywhere(sha256.BlockSize), e.AllocLocal(vectorBytes)
	e.VPSUBD(left, lacking, lacking)
	e.VPMAXSD(e.everywhere(0), lacking, lacking)
	e.VPMINSD(e.everywhere(mostLacking), lacking, lacking)
	e.VMOVDQU32(lacking, lacks)
	for i := range rows {
		start, lack, present := e.GP64(), e.GP64(), e.K()
		rows[i] = e.ZMM()
		e.MOVL(in.offsets.Offset(4*i), start.As32())
		e.ADDQ(in.starts.Offset(8*i), start)
		e.MOVL(lacks.Offset(4*i), lack.As32())
		e.KMOVQ(Mem{Base: masks, Index: lack, Scale: 8}, present)
		e.VMOVDQU8(Mem{Base: padding, Index: lack, Scale: 1}, rows[i])
		e.VMOVDQU8(Mem{Base: start, Index: done, Scale: 1}, present, rows[i])
		e.VPSHUFB(bigEndian, rows[i], rows[i])
	}
	rows = e.transpose(rows)
	bits, last := e.ZMM(), e.K()
	e.VPSLLD(U8(3), in.lengths, bits)
	e.VPCMPD(less, e.everywhere(sha256.BlockSize-lengthSize), left, last)
	e.VMOVDQA32(bits, last, rows[15])
	return rows
}

// storeSums turns the state, which has a row for each word, into a sum for each lane.
func (e emitter) storeSums(sums, state, bigEndian Mem) {
	var rows [16]reg.VecVirtual
	for i := range 8 {
		rows[i] = e.ZMM()
		e.VMOVDQU32(state.Offset(i*vectorBytes), rows[i])
		e.VPSHUFB(bigEndian, rows[i], rows[i])
		rows[i+8] = rows[i]
	}
	for lane, sum := range e.transpose(rows) {
		e.VMOVDQU32(sum.AsY(), sums.Offset(lane*sha256.Size))
	}
}

func (e emitter) transpose(rows [16]reg.VecVirtual) [16]reg.VecVirtual {
	quarters := func(pick U8) func(...Op) { return func(ops ...Op) { e.VSHUFI32X4(append([]Op{pick}, ops...)...) } }
	// Each step weaves two rows together, in pieces of growing size.
	for _, step := range []struct {
		apart     int
		low, high func(...Op)
	}{
		{1, e.VPUNPCKLDQ, e.VPUNPCKHDQ}, {2, e.VPUNPCKLQDQ, e.VPUNPCKHQDQ}, {4, quarters(0x88), quarters(0xdd)}, {8, quarters(0x88), quarters(0xdd)},
	} {
		for i := range rows {
			if i&step.apart == 0 {
				low, high := e.ZMM(), e.ZMM()
				step.low(rows[i+step.apart], rows[i], low)
				step.high(rows[i+step.apart], rows[i], high)
				rows[i], rows[i+step.apart] = low, high
			}
		}
	}
	for i := 0; i < len(rows); i += 4 { // the first two steps leave each four in the order 0, 2, 1, 3
		rows[i+1], rows[i+2] = rows[i+2], rows[i+1]
	}
	return rows
}

// extend puts word t of the schedule in the place of word t - 16.
func (e emitter) extend(w *[16]reg.VecVirtual, t int) {
	word := w[t%16]
	e.VPADDD(e.sigma(w[(t-15)%16], 7, 18, 3, e.VPSRLD), word, word)
	e.VPADDD(w[(t-7)%16], word, word)
	e.VPADDD(e.sigma(w[(t-2)%16], 17, 19, 10, e.VPSRLD), word, word)
}

func (e emitter) round(s [8]reg.VecVirtual, word reg.VecVirtual, constant Mem) [8]reg.VecVirtual {
	sum := s[7]
	e.VPADDD_BCST(constant, sum, sum)
	e.VPADDD(word, sum, sum)
	e.VPADDD(e.logic(choice, s[4], s[5], s[6]), sum, sum)
	e.VPADDD(e.sigma(s[4], 6, 11, 25, e.VPRORD), sum, sum)
	e.VPADDD(sum, s[3], s[3])
	e.VPADDD(e.logic(majority, s[0], s[1], s[2]), sum, sum)
	e.VPADDD(e.sigma(s[0], 2, 13, 22, e.VPRORD), sum, sum)
	return [8]reg.VecVirtual{sum, s[0], s[1], s[2], s[3], s[4], s[5], s[6]}
}

// sigma is the parity of two rotations of x, and a third rotation or a shift.
func (e emitter) sigma(x reg.VecVirtual, first, second, third U8, move func(...Op)) reg.VecVirtual {
	a, b, c := e.ZMM(), e.ZMM(), e.ZMM()
	e.VPRORD(first, x, a)
	e.VPRORD(second, x, b)
	move(third, x, c)
	e.VPTERNLOGD(parity, c, b, a)
	return a
}

func (e emitter) logic(table U8, x, y, z reg.VecVirtual) reg.VecVirtual {
	out := e.ZMM()
	e.VMOVDQA32(x, out)
	e.VPTERNLOGD(table, z, y, out)
	return out
}

func (e emitter) table(name string, words []uint32) Mem {
	address := e.StaticGlobal(name)
	e.DataAttributes(attr.RODATA | attr.NOPTR)
	for _, word := range words {
		e.AppendDatum(U32(word))
	}
	return address
}

// rootsOfPrimes gives the first 32 bits after the point of a root of each of the first primes.
func rootsOfPrimes(count int, degree int64) (words []uint32) {
	for n := int64(2); len(words) < count; n++ {
		if !big.NewInt(n).ProbablyPrime(0) {
			continue
		}
		scaled, root := new(big.Int).Lsh(big.NewInt(n), uint(32*degree)), int64(0)
		for bit := int64(1) << 40; bit > 0; bit >>= 1 {
			if new(big.Int).Exp(big.NewInt(root|bit), big.NewInt(degree), nil).Cmp(scaled) <= 0 {
				root |= bit
			}
		}
		words = append(words, uint32(root))
	}
	return words
}
