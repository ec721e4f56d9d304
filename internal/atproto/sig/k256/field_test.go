package k256

import (
	"math/rand/v2"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
)

func requireAsTheLibrary(t *testing.T, x, y fp.Element) {
	product, difference := x, y
	mul(&product, &product, &y)
	sub(&difference, &x, &difference)
	if product != *new(fp.Element).Mul(&x, &y) || difference != *new(fp.Element).Sub(&x, &y) {
		t.Fatalf("%#x and %#x", [4]uint64(x), [4]uint64(y))
	}
}

// reduced takes the words as they lie in memory, where the carries happen.
func reduced(words fp.Element) fp.Element { return *words.Add(&words, new(fp.Element)) }

func TestFieldAgreesWithTheLibraryWhereCarriesRun(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 0))
	edgy := func() (words fp.Element) {
		for i := range words {
			words[i] = []uint64{0, 0, 0, 1 << 63, shortfall, 1<<64 - shortfall, random.Uint64()}[random.IntN(7)] + random.Uint64N(3) - 1
		}
		return reduced(words)
	}
	for range 20_000 {
		x := edgy()
		inverse := new(fp.Element).Inverse(&x)
		for range 25 {
			y := edgy()
			requireAsTheLibrary(t, x, y)
			requireAsTheLibrary(t, x, *y.Mul(&y, inverse)) // now the product is the edgy one
		}
	}
}

func FuzzField(f *testing.F) {
	f.Add(^uint64(shortfall), ^uint64(0), ^uint64(0), ^uint64(0), uint64(shortfall), uint64(0), uint64(1), ^uint64(0))
	f.Fuzz(func(t *testing.T, x0, x1, x2, x3, y0, y1, y2, y3 uint64) {
		requireAsTheLibrary(t, reduced(fp.Element{x0, x1, x2, x3}), reduced(fp.Element{y0, y1, y2, y3}))
	})
}
