package main

import (
	"fmt"
	"math/big"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/x86"
)

// This file is the only one that emits arithmetic. Every instruction here works out
// the range of its result from the ranges of its operands, and panics with a
// boundsError where a lane could wrap around or a multiplier would drop bits.

const (
	limbBits = 52
	limbMask = 1<<limbBits - 1
)

type boundsError string

func require(holds bool, format string, args ...any) {
	if !holds {
		panic(boundsError(fmt.Sprintf(format, args...)))
	}
}

// limb is a register or a memory operand of eight signed 64-bit lanes, each from low to high.
type limb struct {
	at        operand.Op
	low, high int64
}

func (l limb) within(low, high int64) bool { return low <= l.low && l.high <= high }

type emitter struct {
	*build.Context
	constants map[int64]operand.Mem
}

func newEmitter() *emitter {
	return &emitter{Context: build.NewContext(), constants: map[int64]operand.Mem{}}
}

func exact(x *big.Int) int64 {
	require(x.IsInt64(), "a lane could reach %d, which does not fit 64 bits", x)
	return x.Int64()
}

func plus(a, b int64) int64  { return exact(new(big.Int).Add(big.NewInt(a), big.NewInt(b))) }
func minus(a, b int64) int64 { return exact(new(big.Int).Sub(big.NewInt(a), big.NewInt(b))) }

// constant is a value in every lane. A table in memory spares the registers.
func (e *emitter) constant(value int64) limb {
	at, exists := e.constants[value]
	if !exists {
		at = e.StaticGlobal(fmt.Sprintf("const_%x", uint64(value)))
		e.DataAttributes(attr.RODATA | attr.NOPTR)
		for lane := range lanes {
			e.AddDatum(8*lane, operand.U64(value))
		}
		e.constants[value] = at
	}
	return limb{at, value, value}
}

func (e *emitter) zero() limb {
	out := e.ZMM()
	xor, err := x86.VPXORQ(out, out, out)
	require(err == nil, "%v", err)
	xor.CancellingInputs = true // or avo takes the register to be in use from the start
	e.Instruction(xor)
	return limb{at: out}
}

// register returns l in a register, which may be its own.
func (e *emitter) register(l limb) limb {
	if operand.IsMem(l.at) {
		out := e.ZMM()
		e.VMOVDQU64(l.at, out)
		l.at = out
	}
	return l
}

func (e *emitter) add(a, b limb) limb {
	out := e.ZMM()
	e.VPADDQ(b.at, e.register(a).at, out)
	return limb{out, plus(a.low, b.low), plus(a.high, b.high)}
}

func (e *emitter) sub(a, b limb) limb {
	out := e.ZMM()
	e.VPSUBQ(b.at, e.register(a).at, out)
	return limb{out, minus(a.low, b.high), minus(a.high, b.low)}
}

func (e *emitter) shiftLeft(a limb, bits uint) limb {
	if bits == 0 {
		return a
	}
	out := e.ZMM()
	e.VPSLLQ(operand.U8(bits), a.at, out)
	return limb{out, exact(new(big.Int).Lsh(big.NewInt(a.low), bits)), exact(new(big.Int).Lsh(big.NewInt(a.high), bits))}
}

// above is a divided by 2^bits, rounded down.
func (e *emitter) above(a limb, bits uint) limb {
	out := e.ZMM()
	e.VPSRAQ(operand.U8(bits), a.at, out)
	return limb{out, a.low >> bits, a.high >> bits}
}

// below is what above leaves.
func (e *emitter) below(a limb, bits uint) limb {
	out := e.ZMM()
	e.VPANDQ(e.constant(1<<bits-1).at, e.register(a).at, out)
	return limb{out, 0, 1<<bits - 1}
}

// modulo is below(a, limbBits) for use as a factor. It takes no instruction,
// since the multiplier reads only those bits.
type modulo struct{ limb }

func (m modulo) factor() limb { return limb{m.at, 0, limbMask} }

func largestProduct(a, b limb) *big.Int {
	require(a.within(0, limbMask) && b.within(0, limbMask), "a factor from %d to %d or from %d to %d does not fit %d bits", a.low, a.high, b.low, b.high, limbBits)
	return new(big.Int).Mul(big.NewInt(a.high), big.NewInt(b.high))
}

// addLow adds the low 52 bits of a times b to sum, in place.
func (e *emitter) addLow(sum *limb, a, b limb) {
	most := int64(limbMask)
	if product := largestProduct(a, b); product.BitLen() <= limbBits {
		most = product.Int64()
	}
	e.VPMADD52LUQ(b.at, e.register(a).at, sum.at)
	sum.high = plus(sum.high, most)
}

// addHigh adds the rest of a times b to sum, in place.
func (e *emitter) addHigh(sum *limb, a, b limb) {
	product := largestProduct(a, b)
	e.VPMADD52HUQ(b.at, e.register(a).at, sum.at)
	sum.high = plus(sum.high, product.Rsh(product, limbBits).Int64())
}

// smallProduct is a times b, which must fit one limb.
func (e *emitter) smallProduct(a, b limb) limb {
	require(largestProduct(a, b).BitLen() <= limbBits, "%d times %d does not fit %d bits", a.high, b.high, limbBits)
	out := e.zero()
	e.addLow(&out, a, b)
	return out
}
